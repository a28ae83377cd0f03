# A start reads its log once, on every core, and a large node keeps half as much log

Subject: Disks and memory

- **Decision:** One parallel reading finds the log's stamps and records. A replay goes on past notes about the group, and does not read again the history that it is about to rewrite. A lane's logs may reach half the size of its states, and not all of it.
- **Status:** In use. These figures are from one busy machine. On [the full ledger](where-the-time-goes.md#restarts) a node was ready after 13 to 14 s.
- **Key figure:** With 110 million coins on two cores and a cold cache, loading took 8.8 to 11.5 s, against 21.7 to 28.3.
- **What lost:** Checking a checkpoint only while it loads, and skipping the log's free files. Neither was built.

## Where the time went

[A restart took 23 s](../open-bugs/restarts-are-slow.md) on separate machines. We repeated it with one node of six shards and one lane, pinned to two cores of an AMD EPYC, and dropped its files from the page cache.
Times run from the launch until the replicas are loaded. The node was ready 1 s later. Builds filled the other cores, and the system time of equal starts varied twofold, so these are probes.

The large ledger had 110 million coins, and 130 s of `retail` at 45,000 a second. Its checkpoints took 2.1 GB, and the log's files 6.4 GB, of which 2.6 were needed. One shard still had its import to replay.
The start **read 20.7 GB:** the log's files twice, the checkpoints twice, and the needed entries a third time. For the first 8 to 10 s it used one core.

The limit is to read 8.5 GB once, which takes this disk about 4 s, and to spend 17 s of CPU on loading and applying, which is 8.5 s on two cores. **So no way of reading could reach 10 s with that log.** With half of it, the limit is about 6 s.

## The changes

| ledger | build | opening, s | loading, s | in all, s | GB read |
| --- | --- | --- | --- | --- | --- |
| 110 million coins | before | 9.6, 9.0, 10.5, 9.2, 7.9 | 12.0, 13.7, 17.9, 15.6, 14.7 | 21.7, 22.7, **28.3,** 24.8, 22.6 | 20.7 |
| | 1 and 2 | 5.5 | 13.5 | 19.0 | 14.4 |
| | 1 to 4 | 4.0, 4.9 | 11.9, 11.4 | 15.9, 16.3 | 14.2 |
| The same, written with 5 | all | 3.8, 2.7, 2.8 | 7.7, 8.2, 6.0 | **11.5,** 10.9, 8.8 | 10.5 |
| 11 million coins | before | 1.3, 1.3, 1.6, 1.7 | 1.0, 1.3, 1.4, 1.5 | 2.3, 2.7, 3.0, 3.2 | 3.1 |
| | 1 to 4 | 0.7, 0.9 | 1.4, 1.5 | 2.0, 2.3 | 2.1 |
| 6 million, just imported | before | 1.0, 0.9, 1.1 | 5.4, 5.3, 5.2 | 6.3, 6.3, 6.3 | 7.4 |
| | 1 and 2 | 0.6, 0.4, 0.4 | 5.3, 5.0, 4.8 | 5.9, 5.4, 5.2 | 6.8 |
| | 1 to 4 | 0.4, 0.4, 0.4 | 3.2, 3.0, 2.9 | 3.7, 3.4, 3.3 | 1.7 |

1. **The log is read once, on four threads,** which also check the checkpoints. The second reading looked for the entries of an outline that only the first could identify. The outline's two copies now say what to look for, and the files are read again only if those prove too old. The rules on tears and damage are as they were.
2. **A replay goes on past a new roster, the end of a split and the note of an absence.** It used to leave the rest of that log to the lane, so after any recent fault all shards were replayed on one core. These ledgers have no such entry, so we have not timed this. The longest log also begins first.
3. **A replay reads each block of history about once.** A mint, or a payment with no input at its home, asks whether it is a repeat. The last process had written its row, so the filter always said "perhaps", and 6 KB were read and hashed for a row that no longer counts.
   A block now leaves its earliest row in memory when that happens. We infer that this is why 17 million new coins took so long.
4. **A checkpoint leaves the page cache once it is loaded.** On 8 GiB, the coins, the checkpoints and the log do not fit together, and the log would be evicted just before its replay. That is arithmetic, and this machine could not show it.
5. **The logs may reach half the states' size.** That matters only beyond 21 million coins for a lane of two cores. The ledger of that row was killed during an overload, with its checkpoints overdue and 2.0 GB to replay. The bound is 1.3.

## What the shorter log costs

A large node writes its checkpoints twice as often, and twice as fast. By arithmetic, each replica writes about 420 bytes of them for a `retail` payment, where it wrote 210. The log's files took 3.6 GB and not 6.4.

In a profile, 250 MB of checkpoints took about 0.8 s of CPU, a sixth of it on the lane. So the bound costs a replica about 0.7 µs for a payment. The other changes do nothing while a node runs.

We also ran the large ledger at 14,000 payments a second for 55 s, twice with each bound. With the old one it finished no checkpoint, and with the new one it had a backlog of them, and wrote nearly all the time.

| | CPU for a payment, µs | packets | bytes of disk | p99, ms |
| --- | --- | --- | --- | --- |
| The old bound | 141, 118 | 0.53, 0.53 | 1,847, 2,484 | 82, 72 |
| The new one | 151, 150 | 0.79, 0.89 | 3,348, 3,169 | 13, 7 |

**These settle nothing.** The disk was shared, and the runs differ in their batches, as the packets show. We did not trace why. The effect on p99 needs separate machines.

## What is left

Of the CPU time, a fifth is the kernel clearing the coins' memory, a sixth is reading and hashing files, and most of the rest is applying. After an import, two fifths go on asking the filter of every run about each mint, as they do in the import itself.

- A checkpoint is still read twice, mostly from the cache. Without the first reading, a start that met damage would exit, and only the next would set the replica aside.
- Free files are read for their stamps, since any of them could hold the last write. Skipping them would change the rule that finds the log's end.
- A split or a move still leaves the rest of its shard's log to the lane.
