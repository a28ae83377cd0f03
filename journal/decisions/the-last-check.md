# The last check of the round

Subject: Testing

- **Decision:** A model that wrote none of the code listed what the brief and the manual promise. It recorded what clients sent and got back while real processes failed under load, and checked each record against that list. All verdicts here are model-labelled.
- **Status:** Four passes, the last on 93351852, and two short ones after [two later fixes](#after-two-later-fixes). **No answer was wrong, and no loss was hidden.** The one loss within the fault model was known, and is fixed. Two of the seven schedules that deabbc1e failed still miss the 10 s.
- **Key figure:** On 93351852, 36 schedules of 36 kept every promise, with 23.7 million requests and 3.0 million accepted payments. They have every kind of fault, but leave out those that [still failed](#every-failure) just before.

## The promises, and what judged them

| promise | judged by |
| --- | --- |
| The brief's five, and [P1 to P15](checking-every-promise.md#the-promises) | [The outside checker](independent-checks.md): 6 or 9 nodes, 700 payments a second or more, with rivals, replays and forgeries. |
| [Annexes](annexes.md): acks survive the loss of either disk, and payments go on | Its schedules with long logs and narrow links. |
| Healing: a stuck move is undone and blocks no repair, and a full node sheds | The new `heal-stuck`, `heal-hung` and `heal-full`. They also demand that the dead or full node ends with no replica. |
| `leader_zone`: its loss costs no ack and needs no operator, and it leads again | The new `lz-lost`, `lz-far` (25 ms) and `lz-teams`. |
| `node rebuild` loses nothing | `rebuild`, and three new ones with an annex, a dead witness and power cuts. |
| P22 and salvage: most of a shard's disks give every ack, with or without witnesses, and no payment that lost | The new script `disaster`. |
| P8 in each asset, and P23: no spend after a freeze, and no seizure after a thaw, also across a restore | `disaster`, and the new script `features`. |
| P18: a transfer's key pays once | `features`. |
| Restores and audits are right though workers die or stall | Both scripts. A worker is killed, stopped or woken twice a second, and `plan` and `found` are killed and repeated. |
| P16: a revoked key's signed tokens get nothing | The script `revocations`. |

`disaster` brings a zone back far behind, over links of 0.4 or 0.8 MB/s, and kills its partner. Random kills and pauses may follow. Then every node dies, and a minority of the disks is lost, mostly the leader's.
After salvage and a restore, it looks up every payment and thousands of coins, spends coins again, and audits. Its load is a few hundred payments a second, in two assets, with rivals, freezes and seizures. Some runs have five replicas, splits, or a deposed leader.

`features` has that load, and callers that repeat transfers or submit their bodies late. Zones and the whole cluster are killed and paused, and the index's database comes back old or empty.

## The runs

| build | load average, on 32 cores | schedules | scripts |
| --- | --- | --- | --- |
| 3420fd27, on three cores each | mostly 130 to 360 | 49 of 62 kept every promise, with 43.0 million requests and 5.1 million accepted payments. | 12 of `disaster`, of which one lost acks. 4 of `features`. |
| A developer's build with 0e86848a, the fix of salvage | 150 to 240 | | 31 of `disaster`, 28 of them without witnesses. In 22, a salvaged disk had an annex. |
| 72c33f1a, mostly on three cores each | 15 to 105 | 8 of 11, with 9.5 million and 1.2 million. | 4 of `disaster` with workers, 2 of `features`, and `revocations`. |
| **93351852,** on two cores each | 45 to 430 | 36 of 36, with 23.7 million and 3.0 million. | 3 of `disaster`, one with workers and two without witnesses, and 1 of `features`. All kept every promise. |

Each schedule ran once on a build, but for one second run below. The last pass had `annex-leader-lost`, `archive-copy-two`, `archive-lost-file`, `clock-skew`, `day-last-second`, `day-object-store`, `day-power-store-3`, `day-reboot-outage`, `day-zone-store`, `expiry`, `flapping`, `heal-stuck`, `lossy`, `lossy-witness`, `lz-lost`, `moves`, `old-after-move`, `old-disk`, `partitions`, `power`, `rebuild`, `routine`, `slow-survivor`, `snapshot`, `splits`, `stand-in`, `starved`, `twins`, `unseen-twin`, `validators`, `w-abandon`, `w-all-restart-2`, `w-forget`, `w-links`, `w-replace`, `w-twin`. Two of those, `old-after-move` and `day-last-second`, may refuse.

The controls fail, as they must. At 72c33f1a, `everything-goes-back` spent 13,540 coins twice, and on `lying-disks` the cluster refused. Each run of `features` ends by damaging a segment, and the audit on workers failed each time.
`revocations` sent 6,230 requests after ten keys were revoked, and none was served.

## Every failure

**The loss.** At 3420fd27, `disaster` without witnesses got `maybe_lost` for 20 acks. That is [the known bug](../fixed-bugs/annex-needs-witnesses.md). Since its fix, no run has lost an ack if most disks were sound.
Six runs salvaged only one zone, or damaged the second zone's checkpoints. Three of those lost acks, and the new cluster called each `maybe_lost`.

| schedule | 3420fd27, starved | 72c33f1a | cause |
| --- | --- | --- | --- |
| **`big-snapshot`** | P3b, P4b, P7, P10. A stop of 12.2 s. | **The same four.** A stop of 10.1 s, a claim of 27.5 s, and 3,061 refused statuses. | Not traced. Other programs took only 12% of its cores. deabbc1e stopped for 20 s. |
| **`overload-links`** | P3b, P4b, P10, P13. A claim of 73 s. A node was not ready after 65 s, and the closing audit ran out of time. | **P3b, P10.** A claim of 10.2 s, and 4 late refusals. | Probably [the known bug](../open-bugs/claims-queue-on-narrow-links.md). It was not starved either. |
| **`rebuild-annex`** | P7, P10. A stop of 24.9 s. | **P10.** A stop of 27.4 s, and 1,511 late refusals. | Not traced. The new nodes copy everything over links of 1 MB/s. |
| `slow-400` | P10 | kept | deabbc1e failed it too. One pass does not close [that bug](../open-bugs/rivals-on-slow-disks.md). |
| `clock-all-ahead`, `clock-two-ahead`, `clock-skew` | 8 refused read-backs in all, and 39 late refusals in the last. | kept | Probably starvation. `clock-one` passed. |
| `day-power-store-2` | P7, P10, P13. Acks came in time, but the backlog took up to 47 s. | kept | Probably starvation. |
| `day-power-store-3` | P7, P13. Acks came 11.1 s after the start of `give-up-store`. | kept, in 5.1 s | The command waited twice for its token to be confirmed. 07d6d9e8 makes one request. |
| `annex-leader-lost` | P13. 11 shards stopped, one for over 64 s, and three nodes were not ready after 90 s. | not run | Leaders came and went on the one narrow link that was left. Not traced. A second run, at half the load average, kept every promise, and so did one on 93351852. That does not clear the first. |
| `heal-full` | P10. `ledger_full` for 25 s. | not run | P19 allows that, until the node has shed its replicas. |
| `rebuild-faults` | P7, P12. Nothing more was archived. | not run | [Dead nodes of the panel](../open-bugs/dead-panel-nodes.md). The steps for a rebuild did not say to remove the lost nodes, and now do. |
| The same, with `node remove` | P13. The archive caught up, but three of four commands did not succeed. | not run | Our schedule repeated the first, while the manual says to remove the other silent nodes too. |

Two faults were the scripts' own. One run of `features` took coins that transfers had spent for missing, as its archive showed, and passed once that was mended. One of `disaster` failed to delete its files after it had passed.
Four audits under load failed because the script had just killed nodes. None gave wrong totals without saying so.

## Three schedules that were out of date

`day-power-store`, `w-all-restart` and `w-spare` demanded payments where the fault model now has the cluster wait. Five successors keep their faults, loads and seeds. They demand no ack meanwhile, and acks on every shard within 10 s of the cause's end. One adds a spare, and never waits.
Each has passed, and the table has the two that failed first.

Our own tests had the waits, but no limit of time. [`resuming.rs`](../../crates/tollgate/tests/cluster/resuming.rs) now has the five, with the alarms and the limit. Another model read it: it demands the same, **but has no load.** That `give-up-store` waives only one start is left to `cold_starts.rs`.

## Two tests that others changed

- **The simulator's new test of salvage** was narrowed after 4 seeds of 500 had failed. Its check of safety is whole: no set of disks may give a wrong end. Its check of completeness excuses a disk with neither a log nor an annex of the shard.
  That is a real gap, which the manual states: without witnesses, two disks of three may leave a new shard's last acks `unproved`. It has no test that is expected to fail, so it is among [the untested faults](../untested.md).
- **`rolling-upgrade`** also takes deabbc1e's words for refusing newer data. It is as strict, since it still demands a failing exit and an exact message.

## After two later fixes

Somebody who wrote neither fix ran these with the same checker, once each.

| build | schedules | result |
| --- | --- | --- |
| cf602c90, [on undone repairs](../fixed-bugs/repair-undone-at-a-peak.md) | `heal-stuck`, `heal-hung`, `heal-full`, `moves`, `empty-disk`, `partner-down`, `snapshot`, `splits`, `old-after-move` | Eight kept every promise. `heal-full` broke P10 with `ledger_full`, as before. |
| 5393d201, [on chains](../fixed-bugs/quiet-claims-slow-a-chain.md) | `validators`, `crashes`, `partitions`, `power`, `splits`, `expiry` | All kept every promise. So did the simulator's seeds 5,000,000 to 5,001,999. |

## What was not covered

- `big-snapshot`, `overload-links`, `slow-400` and `rebuild-annex` did not run on 93351852. Nothing after 72c33f1a was meant to mend them.
- These schedules ran on no build: `old-majority`, `others-go-on`, `overload`, `quiet`, `w-trios`.
- Rates above a few thousand a second, separate machines and a real S3. So nothing here tests the steering of clients from starved nodes for speed, or a restore from slow stores.
- A node whose memory is full, an annex that is full or very large, and salvage after a move.
- Refunds, payouts, PostgreSQL, webhooks, the SDKs and the wallet, rotations, and P17 and P19 to P21. Signed tokens met faults, but no load.
- The scripts judge answers, and no limit of time. Their nodes are killed, and lose no unsynced write.
