# A shard that waits for a snapshot gets it at full speed

Subject: Replication, splits and moves

- **Decision:** The leader marks its offer of a snapshot as urgent if it cannot commit without one. The receiver then ignores the rate limit, and keeps up to four pieces under way.
- **Status:** Built. A copy that is large enough can still outlast the 10 s limit on claims, as `docs/guarantees.md` says.
- **Key figure:** In the simulated run that showed the problem, the copy takes 2.9 s, where it was unfinished after 9 s.
- **What lost:** Lifting the rate limit alone, which fails all 40 seeds tried of the new attack.

## The problem

In seed 3000184 at 94e47d3, one follower had been rolled back and the other cut off. The third replica had taken a checkpoint while it was a follower, and a
follower keeps no entries for others. When it became leader, both needed a snapshot, and the shard could commit nothing until one of them had it. A claim outlived its 10 s.

Our first guess was the rate limit, 50 kB/s in that run. But the copies ran at 16 kB/s. The spool was long, each payment was a page of its own, and each page
waited for the sender's disk and then the receiver's before the next was asked for.

## The options

| option | outcome |
| --- | --- |
| Have followers keep the log since the previous checkpoint. | Not built. It takes twice the disk for logs, and does not help a replica that was rolled back further. |
| Send several small pages as one piece. | Not built. Real pages have 512 KiB, so only the simulator would gain. |
| Lift the rate limit. | It is just enough for that seed, but the attack `urgent-snapshot` fails 40 seeds of 40. |
| Lift the limit, and keep four pieces under way. | Chosen. The attack passes 400 seeds of 400. |

Pages are numbered in the checkpoint's header, so they can be asked for ahead and written in any order. A piece of state or history names its successor, so only
its write overlaps the next read. The window is small because pieces share a link with heartbeats. Moves, and repairs of a shard that still commits, are paced as before.

The change sends that seed on another course, so for the figures above we allowed urgency only for the run's last snapshots. The planted bug `pace-urgent-snapshot` restores the
old behaviour. The gain has not been measured on real processes.

A later run of 140,000 seeds at 41a5400 failed three more times in the same way: 4007713, 4084825 and 4103159. With urgency allowed only after the storm, so that their faults stay the same,
all three pass, and their copies take 2.4 to 3.7 s. In the first, both fetches also began again after 1.8 s, probably because the leader finished a checkpoint that it had already begun. That is not fixed.

## A snapshot that was complete, but could not be installed

In seed 9214223 of 3d41e86, a shard had no leader 10 s after its majority was back. The urgent snapshot had arrived. But a new shard pinned
the replica until its own first checkpoint was written, that checkpoint kept to the rate limit, and further splits kept abandoning it. We had lifted the
limit on the copy, and not on what the copy waits for. Now a lane's checkpoints have no limit while one of its pinned replicas fetches an urgent
snapshot. The attack `pinned-snapshot` failed in 20 seeds of 20 before, and passes 100 of 100.
