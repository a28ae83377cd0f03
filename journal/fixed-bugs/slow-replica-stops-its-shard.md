# One slow replica, or a learner, made its shard answer `ledger_full`

Subject: Disks and memory

- **Found by:** an independent tester of scale (a model), on 63 machines.
- **Outcome:** Fixed.
- **Test:** the scenario `outage-and-restarts`. In the simulator: `slow_disks_hold_back_payments_only_if_no_majority_is_left_and_are_not_called_full`, `a_node_whose_disk_is_choked_with_pages_hands_over_and_only_falls_behind` and `a_learner_without_disk_or_memory_stops_no_payments`.
- **Cost:** A new message, `DiskSlow`, in format 28. A slow node keeps about 64 MiB of pages in memory, where it kept 32. A learner's node must go on applying entries when it is full, until the directory undoes the move.

## How it showed

A zone was restarted 20 s after a store had come back. The slowest payment took 14.6 s, and 485,881 answers were `ledger_full`. Half of the restarted nodes called their disks too slow. Their shards had a sound majority.

## The cause

A start deletes the pages that no checkpoint names, and its replay writes them again, faster than any disk takes them. A node with over 32 MiB of pages waiting said that its disk was full, and a shard refused payments if any member said so, even a learner.
`ledger_full` also has clients wait 5 s.

The scenario spills 48 MiB during an outage, and restarts each zone on a disk that takes about 5 MB of pages a second. On 1.2.0 it had 911 answers of `ledger_full`, and its slowest payment took 7.6 s.

## The fix

[A slow disk now holds up only its own node,](../decisions/slow-disks-and-pages.md) and a shard whose disks are mostly slow answers `overloaded`, which every client already knows. A full disk, full memory and the quota count only for voters.

## The scenario's limit of 2 s

No run with the fix had an answer of `ledger_full`. But the limit on a payment's wait needs processors, and all these runs shared theirs with much other work, in the profile `quick`.

| the threads' time waiting for a processor, over their time on one | the slowest payment, s |
| --- | --- |
| 1.4 to 2 | 0.22 |
| about 5 | 0.48 and 0.57 |
| 7 to 27 | 1.07, 2.4, 2.5 and 7.5 |
| not measured | 1.06, and 113 in a run whose nodes got a fifth of a core each |

In the run of 7.5 s, no second passed without hundreds of accepted payments. The median rose before the first restart, and stayed near a second for 25 s. So the cluster was overloaded, and no shard stood still. CI therefore runs this scenario alone.
It has 500 payments a second, and is not near a quiet machine's capacity.

## What is left

A voter whose disk or memory is really full still makes its shards refuse, even while it catches up, since it would otherwise exit. Its waiting pages count as used memory, and their bound does not follow `memory_limit`.
