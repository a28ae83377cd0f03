# Checking the batched paths from outside

Subject: Testing

- **Decision:** The [outside checker](checker.md) and the full-size fault scenarios ran again after the rewrite for speed.
- **Status:** Two passes, at 7362aa42 and d1ea05b0. Neither covered every schedule.
- **Key figure:** At d1ea05b0, 40 of 44 schedules kept every promise, and none gave a wrong answer. The others refused or delayed for too long, through known bugs.

## The problem

After 8dd51726, the ledger's apply, the validator's batches, the lanes' threads, elections, ledger time, checkpoints and uploads were rewritten. So [the last verdicts](checking-witnesses.md), at e2a1f42a, no longer spoke for the code.

The promises were listed again from [the guarantees](../../docs/guarantees.md). The checker judges P1 to P15 and P22. P8 now covers policies and rotations too, of which the checker sends none.
No schedule, seed or limit was changed. The new direct writes still go through libc, so the checker's disks see them.

## The verdicts at d1ea05b0

The records hold 30.5 million requests, 3.3 million accepted payments and 215 faults, without the controls. Each schedule ran once, and no log has a panic.
`moves`, `snapshot` and `splits` lost over a quarter of their cores to other programs, and passed all the same. The four that broke a promise had theirs alone, so a busy machine does not explain them.

| schedules | verdict | at e2a1f42a |
| --- | --- | --- |
| `day-node-restart`, `day-node-store`, `day-object-node`, `day-object-store`, `day-power-store`, `day-reboot-outage`, `day-spare`, `day-three-spares`, `day-witness-faults`, `day-witness-replace`, `day-zone-store` | Kept, with no operator. The longest stop of a shard was 3.9 s. | 3.9 s |
| `archive-lost-file`, `archive-outage`, `clock-skew`, `clock-two-ahead`, `crashes`, `expiry`, `false-vouch`, `moves`, `old-disk`, `old-statuses`, `overload-links`, `power`, `power-torn`, `rebuild-archive-up`, `restore-destroyed`, `restore-running`, `restore-salvage`, `snapshot`, `splits`, `twins`, `vouched-twin`, `witness-abandoned`, `witness-old-power`, `witness-power`, `witness-twin` | Kept. | Kept, or not run |
| `day-last-second`, `old-all`, `witness-old-and-empty` | Kept by refusing, to the end, since disks with acks had gone back. | The same |
| `rebuild` | Kept. | Broke P13 |
| `slow-400` | **Broke P10.** [Rivals kept a coin](../open-bugs/rivals-on-slow-disks.md) for 19.9 s, and a valid spend was still refused after 18.2 s. The longest claim was 8.9 s. | Refused after 23.3 s, and a claim of 11.4 s |
| `slow-250` | **Broke P10.** Rivals kept a coin for 14.1 s, and valid spends were refused five times after 10 s. | 19.9 s |
| `starved` | **Broke P10.** One rival in a ring was still refused after 10.2 s. One run near a limit cannot show whether that is a regression. | **Kept,** but 10.7 s at 657d967a |
| `big-snapshot` | **Broke P3b, P4b and P10.** A claim [waited for the snapshot](../fixed-bugs/claims-wait-for-a-snapshot.md) for 17.5 s, and 1,859 statuses of acked payments were refused. | 17.7 s, and 1,399 |

The open bug on rivals names syncs of 300 ms on nodes and witnesses, but `slow-250` shows that 250 ms is enough.

Two controls ran, and failed as they must: `lying-disks` broke P7, P12 and P13, and `restore-unsalvaged` P22.

These [scenarios](../../crates/testing/README.md) ran once each, at full size with seed 1, on ten cores that they shared with other runs. So their times are no measure of speed, and a missed aim was not repeated on quiet cores. `upgrade` started from 657d967a.

| scenario | accepted | longest claim, s | violations | missed aims |
| --- | --- | --- | --- | --- |
| `upgrade` | 1,039,400 | 3.2 | 0 |  |
| `lost-majority` | 1,389,414 | 3.1 | 0 |  |
| `restore` | 633,717 | 3.2 | 0 |  |
| `loss-and-restart` | 863,948 | 3.1 | 0 | `slowest_payment_s` was 5.11, against at most 3 |
| `zone-and-store` | 774,947 | 3.1 | 0 |  |
| `witness-loss` | 207,674 | 0.0 | 0 |  |
| `witness-old-disk` | 588,110 | 3.8 | 0 |  |
| `last-second` | 701,419 | 3.4 | 0 |  |
| `issuer-rotation` | 807,332 | 3.9 | 0 |  |
| `index` | 882,531 | 5.5 | 0 |  |
| `overload` | 4,437,497 | 3.0 | 0 | `bystanders_p99_ms` was 348, against at most 100; `greedy_client_bystanders_p99_ms` was 185, against at most 100; `status_flood_bystanders_p99_ms` was 101, against at most 100 |

## The first pass, at 7362aa42

27 schedules kept every promise, 20 of them on a starved host. So did the scenarios `upgrade`, `lost-majority` and `issuer-rotation`.
These ran only there: `clock-one`, `old-majority`, `old-two`, `restore-nothing-left`, `witness-last-second`, `witness-old-trio`.

## Two failures of the set-up

- **`rebuild-archive-up` first broke P7, P12 and P13** at 7362aa42: `node rebuild` never succeeded, and the cluster stayed down. That was wrongly reported as a bug. Since c2432cd6 the command needs `ca.key`, as its page says, and the checker did not name the folder.
  It now gives `--admin-dir` to that command and to `witness abandon`. With that change alone, the schedule passed at both commits. Nobody else has reviewed the change.
- **`rolling-upgrade` reported two violations** at d1ea05b0, because `tollgate-next` was not among the binaries. It stopped a node and could not start the next build. So it has no verdict.

## What was not run

- At either commit, for lack of time: `archive-copy-each`, `archive-copy-one`, `archive-copy-two`, `empty-disk`, `old-after-move`, `overload`, `partner-down`, `quiet`, `routine`, `slow-400-nodes`, `slow-survivor`, `stalled-disk`, `stand-in`, `witness-cut`, `witness-empty-abandon`, `witness-empty-disk`, `witness-old-all`, `witness-old-disk`, `witness-paused`, `witness-replaced`, `witness-spare`, the random schedules, and the control `two-old-witnesses`.
- Started, but stopped before a verdict when time ran out: `five`, `partitions`, `witness-killed`.
- The other scenarios at full size. Nothing here checks P16 to P21 from outside, nor a coin that a policy owns.
