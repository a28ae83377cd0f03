# The log and checkpoints on one disk

Subject: Disks and memory

- **Decision:** Large files are synced every 2 MiB and deleted gradually, and a busy log syncs at most every 2 to 5 ms.
- **Status:** In use, except that large files [now pass the page cache](background-writes.md), that treating damage in the newest log file as a torn write [was a mistake](damaged-logs.md), and that the log now syncs once in each [round of packets](rounds.md), and [overwrites zeros](overwritten-log.md).
- **Key figure:** Beside a large write, the longest sync of the log fell from 172 ms to under 8 ms.
- **What lost:** `O_DIRECT`, `sync_file_range`, recycling log files, and syncing as soon as any write waits.

## Background

Every ack waits for a sync of the log, and that sync queues behind whatever else the disk was given. All
figures are from one virtual disk (ext4 without a journal, mounted with `discard`) on a shared, busy machine.

## Writing and deleting large files

A throw-away script synced 100 kB every 2 ms, as the log does, while another process wrote 384 MiB or deleted
512 MiB. Two runs each:

| meanwhile | longest log sync, ms | MiB/s written |
| --- | --- | --- |
| nothing | 5, 4 | |
| write, one sync at the end | 172, 132 | 482, 341 |
| write, `fdatasync` every MiB | 2, 4 | 552, 495 |
| write, `fdatasync` every 4 MiB | 5, 7 | 1,073, 884 |
| write, `sync_file_range` every MiB | 3, 6 | 885, 711 |
| write with `O_DIRECT` | 6, 4 | 1,391, 1,599 |
| delete at once | 37, 83 | |
| shorten by 16 MiB at a time | 8, 12 | |

We had expected to need `O_DIRECT` or `sync_file_range`. Plain syncs in small steps protect the log as well,
are fast enough, and need no alignment, `unsafe` or Linux. So files are synced every 2 MiB and freed 16 MiB at
a time (a895358).

Overwriting an old log file rather than growing a new one took the median sync from 0.57 to 0.36 ms. We left
recycling off: that is little, and `raft-engine` holds on to recycled files until the next start.

## Purged log files

We had forgotten the log's own files, which `raft-engine` deletes. In every long run, one or two seconds had a p99 of 100 to 200 ms on all nodes at once,
while their lanes were idle. The disk's counters showed why: six nodes that share it had purged 2.3 GB within a second. It was discarding 350 MB in each
100 ms, and finished 20 to 50 flushes in that time, not 200.

Pausing between deletions would have been simplest, but a write that replaces entries waits for the purge, and so would a change of leader. So the purge
holds the files open, and another thread closes them at 128 MB a second (b07b06a). The room comes back a few seconds later.

`tollgate bench --nodes 6 --coins 2000000 --seconds 40 --rate 170000` on an EPYC with 32 cores, three alternating runs. The second row has
the other changes up to c16c09a too, none of which should matter at this load.

| | p99, ms | p99 of the worst 10 s | p99.9 | CPU for a payment, µs |
| --- | --- | --- | --- | --- |
| 55e990c | 61, 64, 68 | 73, 132, 115 | 87, 173, 144 | 85, 81, 89 |
| c16c09a | 57, 60, 58 | 59, 70, 61 | 67, 82, 69 | 82, 83, 86 |

We then made the same omission twice more. A step of the horizon deleted all its runs at once, since each is smaller than a step of freeing. And a
replaced checkpoint went at 16 MiB every 2 ms, which is 8 GB a second, on the thread that writes history. One thread now frees all three kinds of file (fa57b8f), at 128 MB
a second, or faster if more than four seconds' worth is waiting. This was found by reading, and its effect on payments has not been measured.

## How often to sync

At first the log's thread synced whenever a job waited. `--example log -- --seconds 10 --checkpoint-mib 0
--entry-bytes 4000` (32 MB/s from four lanes), three runs each, alternately, at a load of 90 on 32 cores:

| | syncs | CPU, s | a job's median wait, ms |
| --- | --- | --- | --- |
| at once (b2cd956) | 11,300–15,800 | 3.6–4.2 | 0.6–1.2 |
| **2 ms apart after a write of 8 KiB or more (1f61e98)** | 4,000–4,600 | 2.7–2.9 | 1.8–2.5 |

A tenth of a core on each node is worth more than a millisecond under load. A quiet node's writes are smaller,
so it does not wait. Since e3b8d19 the gap grows to 5 ms where syncs are slow
([many-small-machines.md](many-small-machines.md)).

With that example's defaults (64 MB/s of log and as much of checkpoints; two runs, just before b2cd956), p99 was
14 and 37 ms, and purging copied at most 0.2% of the log. Reopening and reading 192 MB of entries took 0.2 and 0.5 s.

## What we do not leave to raft-engine

These come from reading its source (0.4.2), except the last.

- **What exists.** After a restart it can bring back entries that were dropped, it skips the files before a
  gap in their numbers, and it takes damage at the end of its rewrite queue for a torn write. So every write
  also stores which entries each touched group has, and a digest over all groups. Recovery checks both.
- **When to purge.** It waits for a fixed size, and then goes by counts of entries and of calls. No one size
  suits both a node with gigabytes of live log and a thousand idle nodes on one machine. We count live bytes
  in each file instead, which needs its `internals` feature.
- **Replacing entries during a purge** can make it panic (see [bugs.md](../fixed-bugs/before-f27bd9e.md)). Such a write waits for the purge.

We let damage in the newest log file pass for a torn tail, since rejoining tolerates an older log. That was
[a mistake](damaged-logs.md). Damage inside an entry is found when the entry is read.

## How it was tested

- `DAMAGE_ROUNDS=1500`: 15,000 flips, zeroings, cuts and deletions over every kind of file. Each was reported
  as damage, or left the data as it was at some earlier write. (A deleted checkpoint is the replica's to notice.)
- `KILL_ROUNDS=2000`: a process killed at random while it writes, purges, checkpoints and merges.
- A limit on file size stands in for a full disk. By hand, a small tmpfs gave the same kind of failure.
- A failed sync and a real power cut are not tested in this crate.
