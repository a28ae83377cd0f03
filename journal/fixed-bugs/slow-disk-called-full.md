# A disk that was only slow refused payments as if it were full, and nothing said so

Subject: Disks and memory

- **Outcome:** The cause was named. [A later fix](slow-replica-stops-its-shard.md) changed the limit and the answer.
- **Test:** `a_disk_that_is_too_slow_for_the_spools_is_named_in_place_of_their_lateness`. It tests the alarm alone, and no cluster test reaches this limit.
- **Cost:** Until then, clients still got `ledger_full`, and waited 5 s, for a backlog that may clear in one.

## How it showed

[At two million a second on 231 machines](../decisions/where-the-time-goes.md#70-teams), with the stores behind, 240,433 requests were told `ledger_full`. No machine was near its memory.

## The cause

We found it by elimination, and have not reproduced it. Four limits give that answer.

| limit | in that run |
| --- | --- |
| A node's memory | It was far off. |
| A token's quota of coins | It applies only once a node has used half its memory. |
| Free disk below `disk_reserve` | A node's spools grew by at most 12 MB a second, for under a minute. |
| [Over 32 MiB of pages wait for the disk](page-backlog.md) while a spool spills | Three spools of 24 MiB spill once the stores are 6 s behind. Then 3 s without a page written are enough. |

Pages share one thread with checkpoints and history. It has a low priority, and those machines had no processor to spare.
The last limit raised no alarm and logged nothing, and the answer's text spoke of a lack of memory or disk.

## The fix

The node logs it, and raises `archive_behind` with that cause. `disk_nearly_full` would have had the directory move its replicas. The answer's text now includes a slow disk.

The limit is sound: at four times that backlog the lane itself waits. But `overloaded`, with its pause of 200 ms, would be the better answer. A follower has only `DiskFull` to tell its leader, so that takes a new message.
