# Stalls of several seconds on one machine

Subject: Disks and memory

- **Decision:** A log that grows by large writes no longer stamps its blocks first. It syncs such a write in two parts.
- **Status:** In use. [A later entry](new-blocks.md) finds the cause of the stalls, and adopts several of the designs that lost here.
- **Key figure:** A payment writes 2.84 kB in a new cluster, where it wrote 3.62. In its slow spells the disk takes 370 to 450 MB/s, and 150,000 payments a second need 420.
- **What lost:** A smaller log, keeping free log files, gentler discards, checkpoints over old files, checkpoints just after an upload, files that wait for the log, thin LTO, and never returning memory.

## The problem

250,000 payments a second were not held on a disk, though twice that was with files in memory. The main job's p99 was 301, 438 and 99 ms, which we blamed on a busy host.

Unless it says otherwise, each figure here is one run of `bench --nodes 6 --coins 20000000` on a quiet virtual 32-core EPYC without IFMA. All nodes and both stores share one disk, with ext4, no journal, and `discard`.
Commits abcf32d1, 1207f79c and 11563f20 have the switches, and the scripts in `trial/`. No run had a wrong answer.

## The cause

In a stall the CPUs are half idle, none is stolen, the disk's queue is five times as long, and it writes less. A script with no part of Tollgate in it shows the same, on both of our machines.
`phases.py` has four threads that write directly, a MiB at a time:

| MB/s | the first 21 GB of new blocks | the next 8 to 10 GB | after that |
| --- | --- | --- | --- |
| New blocks | 1,630 to 2,310 | **385 to 550** | 1,780 to 2,100 |
| The same on the machine with IFMA | 1,090 to 1,590 | **310 to 450**, and once 790 | 1,150 to 1,580 |
| 400 MB that are overwritten all the time | 2,090 to 2,510 | 2,090 to 2,410, and 1,030 at the end | 2,190 to 2,230 |

We cannot see the host. Probably it keeps writes in its memory, and is slow to take further blocks while it writes those out. Under `bench` a spell lasted 7 to 36 s, and every long run that is listed here met one. In [the comparison with the release](../retired/figures-before-team-leaders.md#one-machine), three of our five runs of the main job met none.
Nor did the release show a long one, though it writes more. We guessed that its smaller log was why. But with its `checkpoint_after=32MiB`, this build had a p99 of 1,098, 307 and 434 ms,
and wrote 3.3 kB a payment, on a host that took 0.3 to 0.8 cores away. So that is unexplained.
Only blocks that were written moments ago stay quick. A log that comes round every half minute gets the low rate too.

So the disk's roofline is about 400 MB/s in a spell. That is 140,000 payments a second at 2.8 kB, and 190,000 at [the floor](background-writes.md) of 2.1. **No tuning can hold 250,000 on this disk.**
Once a backlog forms, the p99 is several times the backlog's length, and nearly all of it is spent in clients' retries.

## What we tried

At 200,000 a second for 44 s, the stall began in the 23rd second of each run.

| | p99 of a second before it, ms | p99 of the run, ms | bytes a payment |
| --- | --- | --- | --- |
| As it was | 70 to 137 | 5,046 | 3,867 |
| Free log files are kept for two minutes | 51 to 60 | 5,177 | 3,621 |
| Deleted files are freed 2 MiB at a time, with rests that follow the disk's speed | 51 to 58 | 2,408 | 3,637 |
| Both, and **large writes are not stamped first** | 52 to 59 | 1,761 | 2,838 |
| The same at 270,000 a second | 71 to 95 | 10,879 | 2,686 |

The first row was the machine's first run, and its log threads took 6.0 µs a payment and not 3.5. Neither of the next two changes does much before the stall, so we credit them with nothing.

The next runs lasted 60 s. They have the gentle freeing and the bold change. Their checkpoints are also written over replaced ones, and wait for an upload, so that they force out fewer pages.

| a second | `checkpoint_after` | slow seconds | p99, ms | bytes a payment |
| --- | --- | --- | --- | --- |
| 150,000 | 192 MiB | 24 | 528 | 2,809 |
| | 96 MiB | 24 to 33 | 6,521 | 2,850 |
| 200,000 | 128 MiB | 18 | 9,241 | 2,757 |
| | 96 MiB | 39 | 24,379 | 2,739 |
| | 96 MiB, with checkpoints in new files | 12 | 5,964 | 2,842 |
| | 96 MiB, with no wait for an upload | 12 | 504 | 2,933 |
| 270,000 | 96 MiB | 21 | 12,190 | 2,707 |

The p99 follows the spell, and no switch. Away from spells and their backlogs it was about 50 ms at 150,000 a second, 60 at 200,000 and 80 at 270,000.

- **A smaller log** stops growing sooner, which gains nothing, and its checkpoints write more.
- **Checkpoints over old files** cut the usual discards from about 85 MB/s to 25. We saw no gain in latency, and a review found that a small group could take a large file.
- **Waiting for an upload** saves about 90 bytes at 96 MiB. With the default, the bound on a replay starts most checkpoints, and we estimate 35 bytes if that waited too.

### The build that we kept

| | bytes a payment | p99, ms | p99 of a second, outside spells and in them |
| --- | --- | --- | --- |
| The main job: 150,000 a second for 60 s | 2,765 | 469 | 46 to 78, and 170 to 745 |
| Segments and checkpoints wait while the log's syncs average over 9 ms, with `spool_memory=128MiB` (not kept) | 2,674 | 401 | 50 to 58, and 158 to 614 |
| Both stores in memory, for 90 s | 2,760 | 261 | 46 to 52, and 100 to 582 |
| 100 million coins, at 50,000 a second for 30 s | 4,567 | 153 | 34 to 35, and 62 to 222 |

No payment was refused in these. But even 270 MB/s miss 100 ms in a spell, so fewer bytes alone will not meet that aim. We did not find out how much the second sync adds there.
The log threads took 5.0 to 6.3 µs a payment in the first three runs, against 3.9 in the earlier one at that rate. We did not separate that sync's part from the host's either.

In the last run a coin took 40.0 bytes of memory. Its slow seconds were the first 18, in which the disk also discarded up to 980 MB/s, probably of the import's logs. Gentle freeing deserves a trial there.

## Wrong guesses

- **Discards.** The first trace had 550 MB/s of them in the stall, since logs delete files after their first checkpoints. Other stalls had none, and 500 MB/s outside a spell did no harm.
- **Something that happens at five million payments.** Five runs stalled there, though they had written very different amounts. But they had written the same *distinct* blocks, since stamps are overwritten at once.
- **That any overwriting is quick in a spell.** The script's 400 MB were too few to show otherwise, and we built the smaller log on that.

## Growing without stamps

[A tear is told from damage](stamped-log.md) by an older stamp inside the write, and one is enough. The block after the log's end always has one. So a write first syncs all of it that lies beyond the stamps, with a blank block
to follow, and then overwrites the stamped part. `power_cuts` fails if the first sync is left out.

That costs a second sync while the log grows, and saves writing every block twice. After 64 writes in a row of at most 64 KiB, the log stamps a MiB ahead as before, so a light load keeps its one sync.
The proof of a tear may now rest on one block. If a power cut tears a write and that block is damaged too, the start sees damage, which costs a replica or a warning.
No start can do better. If the only block that was torn is then damaged, the disk has the very bytes of an acknowledged write with that block damaged. Only a record that is synced after each write could tell them apart, and we have not built that second sync.

## CPU

These are two runs each of `--coins 5000000 --rate 250000 --seconds 7 --discard-archive`, with files in memory. Signature threads take 38 to 39 µs in all of them.

| | servers' µs a payment | of which lanes | bytes of memory a coin |
| --- | --- | --- | --- |
| **As it is** | 78.5, 76.6 | 24.6, 23.7 | 180, 176 |
| Thin LTO | 76.0, 77.3 | 23.3, 24.4 | 178, 173 |
| `MIMALLOC_PURGE_DELAY=-1` | 74.1, 75.1 | 22.4, 23.0 | 187, 190 |

Never returning memory saves 4% of the CPU for 6% more memory, and a node could never shrink by itself. The generator takes 4 µs a payment.
In a profile with IFMA, the signature library had a fifth of all samples, `memmove` 4%, and no function of ours 1.4%. We found nothing to cut.
