# Every promise, and what checks it

Subject: Testing

- **Decision:** The [outside checker](independent-checks.md), which shares no code with Tollgate, also judges the index, both kinds of upgrade, and holds.
- **Status:** Three passes, the last at 27ec310b. None covered everything, and fixes have landed since. The list is of the documents at 40f91065.
- **Key figure:** At 27ec310b, 72 of 82 schedules ran and 68 kept every promise. No verdict had a wrong answer.

## The problem

[The last check](checking-the-batched-paths.md) left 24 of its schedules without a verdict. Nothing outside the project's own tests had ever asked the index a question, upgraded a cluster or spent a coin under a policy.
Most of the scripts that reproduce the bugs of earlier versions had not run since witnesses came.

## The promises

A model that wrote none of the code listed them from [the guarantees](../../docs/guarantees.md), the other pages, and the aims that were set for witnesses and the restore.
A **schedule** is a run of the outside checker. A **scenario** is one of `tollgate-chaos`. A **script** reproduces an earlier bug on real processes. Other names are files of tests.

| | promise | from outside | in the project |
| --- | --- | --- | --- |
| P1 | An ack survives every crash, and a minority of disks. | Every schedule, above all `power*`, `crashes`, `witness-power` | `kill-all`, the simulator |
| P2 | No coin is spent twice, whatever replicas forget, with one witness on an old disk or twinned. | Every schedule, above all `old-*`, `twins`, `witness-old-*`, `witness-twin` | `last-second`, `witness-old-disk`, the simulator, the model |
| P3a | A payment is all or nothing. | Every schedule's closing audit | `validator-crash` |
| P3b | Claims end within 10 s. | Every schedule, above all `slow-*`, `big-snapshot` | `slow-disk`, `slow_machines.rs` |
| P4 | No endpoint contradicts an ack, and each reports it. | Every schedule, above all `partitions`, `old-statuses` | `partition`, `old-ledger` |
| P5 | A shard without a majority never guesses. | `partitions`, `partner-down`, `witness-cut` | `no-majority` |
| P6 | An old or empty disk catches up first. | `old-*`, `empty-disk`, `stand-in` | `old-disk`, `corrupt-disk` |
| P7 | Every payment reaches every store once. | Every schedule, above all `archive-*` | `archive-outage` |
| P8 | Only what was signed is accepted, and the books balance. | Every schedule | The audit of each scenario |
| | A policy is met at the payment's timestamp. | `holds`, with Ed25519 keys only | `test_policies.py` |
| | A replaced issuer mints nothing. | **Nothing** | `issuer-rotation` |
| P9, P11 | Final answers stay, and `expired` is true. | Every schedule, above all `expiry`, `clock-*` | `clock-jump` |
| P10 | A valid spend is decided within 10 s. | Every schedule, above all `slow-*`, `starved` | `starvation`, `conflict-rings` |
| P12 | The feed gives each payment once, in order. | Every schedule, above all `splits`, `moves` | `feed` |
| P13 | The cluster recovers with no operator, and a spare replaces a witness. | `day-*` | `loss-and-restart`, `zone-and-store`, `witness-loss`, `heal` |
| P14 | Answers are the documented ones. | Every schedule, over gRPC only | `http`, `bad_input.rs` |
| P15 | Routine operations fail no payment. | `routine`, `day-witness-replace`; the scripts on removals | `rolling-restart`, `scale-in` |
| P16 | Tokens have scopes, and a revoked one stops everywhere. | The scripts on security, which do not cover the lease | `revoked_tokens.rs`, `missed_revocations.rs` |
| P17 | No client can stop the cluster. | `overload`; the scripts on security | `hostile-client`, `one_token.rs` |
| P18 | The SDKs, the wallet and `import` pay once. | The scripts on clients and users | The SDKs' tests, `wallet.rs`, `import.rs` |
| P19 | A failed write stops the process, and damage is no torn write. | `power-torn`, `stalled-disk`; the scripts on storage | `failed_sync.rs`, `power_cuts.rs` |
| P20 | Alarms tell the truth. | The scripts on the runbook, for a few alarms | `reports.rs`, `viewers.rs` |
| P21 | No answer waits for the archive. | `day-object-*`, `archive-outage`. Speed is not judged. | The benchmarks |
| P22 | A restore makes and hides nothing, and the old cluster accepts no more. | `restore-*`, without a follower, `--cover`, `--until` or drills | `restore*`, `disasters/` |
| | A shard that lost two disks is rebuilt without loss. | `rebuild*` | `lost-majority` |
| | The export agrees with the ledger. | **Nothing** | `exports.rs`, DuckDB in `restore` |
| | The upgrade from 657d967a keeps coins, statuses, records, cursors, tokens and settings. | `upgrade-release`, `upgrade-careless` | `upgrade`, `released.rs` |
| | A rolling upgrade fails no payment, and can be undone until the format is raised. | `upgrade-rolling` | `rolling-upgrade` |
| X1 | An answer of [the index](../../docs/balances.md) counts each payment up to its time once, and no other. | `index-*`, on SQLite only | `index`, `index/money.rs` |
| X2 | Every webhook comes at least once, signed and true. A dead receiver delays no other. | The same | `index/webhooks.rs` |

## What the checker has gained

- **The index.** Six clients ask for balances, past balances and statements throughout the faults. Each answer is compared with the sum of the record's payments up to its `complete_until`. At the end, so are 300 owners' whole statements and coins.
  24 owners have webhooks, of which the receiver fails a tenth, and two receivers hang. The index is killed, and one or all of its files go back in time.
- **The upgrade.** One record, one token and one cursor span both builds, and the archive is read in both epochs. In `upgrade-release` the command is killed three times.
  In `upgrade-careless` a node is dead and clients pay as the fence goes up, so the command refuses, and is cancelled and repeated.
- **A rolling upgrade,** with a roll-back, a raise that must be refused, and the death of the directory's leader during the true one.
- **Holds.** A capture and a reclaim race at each of about 2,800 deadlines, beside a late capture and a reclaim that lies about its time, while one zone's clocks are 30 s wrong.
- **Long stalls.** Half of the shards lose their majority for 54 s amid splits, with a grace so short that [the others forget payments meanwhile](../fixed-bugs/stalled-shard-stops-horizons.md).

Eleven doctored records show that the checks of the index and of holds can fail.
Three first runs failed by the checker's own fault. It did not know the policies' codes, it expected a new epoch's serials to begin at 0, and it restarted a node during `upgrade --cancel`, which rightly refused.

## The first pass

It ran on ten cores of a machine with a load of 150 to 460. Half of the schedules had two cores, where they are meant to have three. That can explain a delay, and never a wrong answer. **No run gave a wrong answer or lost an ack unnoticed,** but for the control.

| commit | schedules | verdict |
| --- | --- | --- |
| 821c5b59 | 22 of the 24 that had no verdict | Kept. |
| | `index-faults`, `index-old-disk`, `holds`, and the three upgrades | Kept. The index gave 14,495 balances, 374,700 rows of statements and 38,124 webhooks. |
| | `slow-400-nodes`, `slow-survivor` | **Broke P10,** with 10.1 and 10.6 s. The second passed at 657d967a. |
| | `starved`, `slow-250` | **Broke P10,** with 12.3 and 16.0 s. |
| | `slow-400`, `big-snapshot` | **Broke P3b, P4b and P10.** Claims lasted 11.5 and 17.6 s, and refusals 23.0 and 13.0 s. |
| e2411da2 | The random schedules 9001 and 9002, whose 15 processes had two cores | **Broke P10,** with 10.6 and 19.2 s, and the second **P3b.** Both kept every promise on six cores at 28759eaa. |
| | The control `two-old-witnesses` | Spent 12,619 coins twice, as it must. |
| 28759eaa | `day-three-spares`, `false-vouch`, `index-faults`, `moves`, `old-two`, `restore-nothing-left`, `restore-salvage`, `splits`, `twins`, `witness-old-power` | Kept. |
| | `slow-250`, `slow-400-nodes` | **Broke P10,** with 10.7 and 10.1 s. |
| | `expiry`, on two cores | **Broke P10.** One payment was still `overloaded` after 12.4 s. |

### Scenarios

CI runs every scenario but `upgrade`, at 500 or 600 payments a second. These ran once at the default of 20,000, with seed 1, at one of those commits or a later one.

- **No violation:** `archive-outage`, `clock-jump`, `corrupt-disk`, `empty-disk`, `feed`, `full-disk`, `heal`, `http`, `index`, `kill-all`, `leader-kill`, `mixed`, `no-majority`, `old-disk`, `old-ledger`, `partition`, `pause`, `relays`, `restore-with-disks`, `restore-with-follower`, `rolling-restart`, `rolling-upgrade`, `scale-in`, `scale-out`, `slow-disk`, `store-and-node`, `storm`, `sweep-chain`, `sweep-rivals`, `upgrade`, `witness-faults`, `zone-loss`.
- **`validator-crash` failed on two cores,** which carried half of the load: 3,354 requests had no final answer a minute after it. The same build and seed passed on six. 6020e4cc left none unanswered, on 15 cores of a machine with a load average of 135.
- **`reshard-faults` has no verdict.** On two cores it was stopped after eight minutes.
- Seven missed aims for speed, which two to six shared cores cannot judge: `leader-kill`, `rolling-upgrade`, `scale-out`, `storm`, `sweep-chain`, `sweep-rivals`, `zone-loss`.

### Scripts

Of 91 cases, 88 passed at 821c5b59 or e2411da2, one failed at times, and two have no verdict. Their clusters were given witnesses, which meet none of the faults unless a script stops the whole of `tollgate up` or copies the cluster. These needed more.

| case | why |
| --- | --- |
| A node with a new machine ID gives up its data (two cases); an audit of stalled shards | They relied on two restarted replicas of three stalling, which they no longer do. The first now fail only if data or a status is lost. The audit keeps its verdict. |
| A cluster is started on its backups | That is no longer a restore. It must now refuse, and does. |
| One node mounts a drill's archive | The drill needs `move-archive` first. |
| Nodes run as different users | The mirror needs the same permissions as the archive. |
| The vouches (four cases) | The command is gone. Their old disks remain, and the cluster refuses. |
| A long chain of certificates | It failed at a load of 460, when payments were refused even before the attack. It passed later. |
| The audit under load | **It failed in two of six runs** on a starved machine. In the one whose output was kept, the last look met an election, and the audit then called sound replicas different and the books unbalanced. 118c522c answers that. |
| An interrupted setting aside | **No verdict,** as at 657d967a. `data_that_is_set_aside_survives_any_interruptions_and_any_later_setting_aside` succeeds it. |
| A store's latency throttles shards | **No verdict,** since the machine was too busy for its baseline. |

`upgrade-careless` also showed that `tollgate upgrade` waited 58 s for an idle cluster after all payers had stopped, until the queries stopped too. Since ef9a4b5c it says to stop all clients.

## The second pass, at efbd08f3

The records hold 20.1 million requests, 2.2 million accepted payments and 155 faults. The project's own suites ran beside it, so most runs lost over a quarter of their cores.

| schedules | verdict |
| --- | --- |
| `day-node-restart`, `day-node-store`, `day-object-node`, `day-object-store`, `day-power-store`, `day-reboot-outage`, `day-spare`, `day-three-spares`, `day-witness-faults`, `day-witness-replace`, `day-zone-store` | Kept, with no operator. The longest stop of a shard was 4.0 s. |
| `clock-two-ahead`, `holds`, `index-faults`, `index-old-disk`, `long-stall`, `long-stall-directory`, `old-two`, `restore-destroyed`, `restore-nothing-left`, `restore-running`, `restore-salvage`, `twins`, `upgrade-careless`, `upgrade-release`, `upgrade-rolling`, `witness-old-disk`, `witness-twin` | Kept. |
| `day-last-second`, `witness-old-and-empty` | Kept by refusing. A first run of each, with one core for both, timed out without a verdict. |
| `false-vouch`, `witness-old-power` | **Broke P10** while their backlogs drained, with 73% and 57% of their cores taken. Each was repeated once on five quiet cores, and kept every promise. |
| `slow-250` | **Broke P3b, P4b and P10,** with a claim of 21.1 s and a refusal after 24.9 s. Half of its cores were taken. |

These then ran at the same commit, ten at a time, each on three cores of an otherwise idle machine.

| schedules | verdict |
| --- | --- |
| `archive-lost-file`, `archive-outage`, `clock-one`, `clock-skew`, `crashes`, `old-disk`, `old-statuses`, `power`, `power-torn`, `rebuild`, `snapshot`, `vouched-twin` | Kept. |
| `old-all`, `old-majority`, `witness-last-second`, `witness-old-trio` | Kept by refusing. |
| `slow-250` | **Broke P10,** as at 28759eaa, and nothing else. |
| `starved` | **Broke P3b and P10.** |
| `big-snapshot`, `slow-400` | **Broke P3b, P4b and P10.** |

The audit under load ran again, with two clusters on one busy core. Five of six audits failed, but each now named only shards without a leader or a majority.

## The simulator, in those two passes

The aim was 100,000 new seeds. At idle priority on that machine, **4,200 ran,** from 50,000,000, and none broke a promise. Of these, 600 had `--twins` and 400 `--hostile`.

| commit | 821c5b59 | e2411da2 | 28759eaa | A trial merge after that | efbd08f3 |
| --- | --- | --- | --- | --- | --- |
| seeds | 600 | 1,000 | 200 | 1,000 | 1,400 |

## Filling the gaps, at efbd08f3

Other programs took about half of these runs' cores.

- **Schedules:** `rebuild-archive-up`, `witness-abandoned` and `witness-power` kept every promise.
- **Scenarios at full size, with no violation:** `conflict-rings`, `early-children`, `hostile-client`, `reshard-faults`, `retry-storm`, `slow-survivor`, `starvation`, `sweep-fan-in`, `sweep-siblings`, and the five of the witnesses below.
- **`thousand` with 100 nodes had no verdict** after seven minutes. An idle node took 5.7% of a core and 103 MB, where [it once took](thousand-nodes.md) 1.0% and 46 MB.
- **Scripts:** 87 of 91 passed at once, among them the audit under load and the store's latency. We stopped the hung follower's too early, and these are the rest.

| case | what happened |
| --- | --- |
| An interrupted setting aside | The script damaged one of the view's four copies, so nothing was set aside. With all four damaged, it passes. |
| Announced lengths | The script broke when the node closed a connection, as a node may. It now goes on, and passes. |
| A file that one bucket cannot read | **It failed eight runs of eight,** so its earlier pass was luck. The search for a walk's start found the file damaged, and dropped that verdict. abe14862 restores the file at once. |

With that fix, two runs of four still missed the script's minute, since no node had finished a read of the file. The documents allow 30 days.

Twelve schedules then kept every promise at 81d35d6a. On a trial build, `upgrade-release` had no verdict. The command still waited for an idle cluster after 43 s, when the schedule cut the power. The checker goes on asking statuses, against the command's advice.

## The third pass, at 27ec310b

One runner packs everything onto 28 cores, in an estimated 37 minutes. **It began late, and had 25.** Other programs took up to two thirds of a run's cores.
For three minutes we also ran a second runner on the same cores by mistake. These are all first verdicts.

| schedules | verdict |
| --- | --- |
| All twelve `day-*` | Kept, with no operator. `day-last-second` rightly refuses. |
| `archive-copy-one`, `archive-outage`, `clock-one`, `clock-skew`, `crashes`, `empty-disk`, `expiry`, `false-vouch`, `holds`, `long-stall`, `long-stall-directory`, `moves`, `old-after-move`, `old-all`, `old-disk`, `old-majority`, `old-statuses`, `old-two`, `overload`, `partitions`, `partner-down`, `power`, `power-torn`, `rebuild`, `rebuild-archive-up`, `restore-destroyed`, `restore-nothing-left`, `restore-running`, `restore-salvage`, `routine`, `slow-250`, `slow-400-nodes`, `slow-survivor`, `snapshot`, `splits`, `starved`, `twins`, `upgrade-release`, `upgrade-rolling`, `vouched-twin`, `witness-abandoned`, `witness-cut`, `witness-empty-abandon`, `witness-empty-disk`, `witness-killed`, `witness-last-second`, `witness-old-all`, `witness-old-and-empty`, `witness-old-disk`, `witness-old-power`, `witness-old-trio`, `witness-paused`, `witness-power`, `witness-replaced`, `witness-spare`, `witness-twin` | Kept, by refusing where the fault model says so. `slow-250` and `starved` had failed in both earlier passes. |
| `overload-links`, `slow-400` | **Broke P10.** After 10 s, 2 and 13 spends were still told `input_held`. |
| `big-snapshot` | **Broke P3b, P4b and P10.** A shard stopped for 17.7 s. |
| `upgrade-careless` | **No verdict.** After `--cancel`, the restarted release waited for a vouch beside the dead node, and the checker gives none. So the second `upgrade` refused, and the run was stopped before it was judged. We later played that by hand: 657d967a waits just so after any restart beside a dead node, with no upgrade. After its `vouch`, which the manual names, the second `upgrade` proved the archive complete. |
| The three controls | Failed, as they must. `two-old-witnesses` spent 11,362 coins twice. |

Eleven scenarios ran, with no violation: `corrupt-disk`, `mixed`, `overload`, `retry-storm`, `sweep-chain`, `thousand` with 60 nodes at 2,000 a second, and the five of the witnesses. `overload`, `retry-storm` and `sweep-chain` missed aims for speed.
`last-second` refused, as it must. In the other four no payment should take over 3 s, which is only an aim and fails no test.

| slowest payment, s | `loss-and-restart` | `zone-and-store` | `witness-loss` | `witness-old-disk` |
| --- | --- | --- | --- | --- |
| efbd08f3 | **5.1** | 1.9 | 0.3 | 1.3 |
| 27ec310b | 2.3 | 0.8 | **3.5** | 1.1 |

Both misses were on crowded cores, the second beside our other runner. Neither was repeated.

Of the 91 scripts, 88 passed. Three cases of old disks have no verdict, since they wait to find a payment's bytes in a segment, which is now compressed.

## What was not run

- **Anything after 27ec310b.** That includes a9e9b04d, which refuses a snapshot whose pieces are of two checkpoints. This pass did not find that fault, nor did our reading of the spare checkpoints.
- These schedules, in the third pass: `archive-copy-each`, `archive-copy-two`, `archive-lost-file`, `clock-two-ahead`, `five`, `index-faults`, `index-old-disk`, `quiet`, `stalled-disk`, `stand-in`.
- These scenarios, in the third pass: `archive-outage`, `clock-jump`, `conflict-rings`, `early-children`, `empty-disk`, `feed`, `full-disk`, `heal`, `hostile-client`, `http`, `index`, `issuer-rotation`, `kill-all`, `leader-kill`, `lost-majority`, `no-majority`, `old-disk`, `old-ledger`, `partition`, `pause`, `relays`, `reshard-faults`, `restore`, `restore-with-disks`, `restore-with-follower`, `rolling-restart`, `rolling-upgrade`, `scale-in`, `scale-out`, `slow-disk`, `slow-survivor`, `starvation`, `store-and-node`, `storm`, `sweep-fan-in`, `sweep-rivals`, `sweep-siblings`, `upgrade`, `validator-crash`, `witness-faults`, `zone-loss`.
- `thousand` at full size, which one machine cannot hold, and any run that is known to use the grid's timetable.
- The schedules of long stalls do not check that a horizon really moved during the stall.

## 94,000 more seeds

They ran from 70,000,000 at 27ec310b, and ten failed. One was [a snapshot of two checkpoints](../fixed-bugs/snapshot-of-two-checkpoints.md), which is fixed. None of the other nine reported a wrong answer.

| seeds | what failed |
| --- | --- |
| 70007169, 70015324, 70036406, 70042391, 70051554 | A claim outlasted 10 s: [a false alarm](../fixed-bugs/checker-misses-a-loss-in-turn.md). |
| 70036199 | [Clients still waited](../fixed-bugs/resolver-aborts-queued-attempts.md) 30 s after the faults. |
| 70042868, 70062326 | No move had happened 120 s after the faults, since [no node could join](../fixed-bugs/directory-serves-abandoned-commands.md). |
| 70047597 | No replica reported a marked entry that the simulator took for lost. |
