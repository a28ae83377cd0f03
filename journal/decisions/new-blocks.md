# Why the disk has slow spells, and needing fewer new blocks

Subject: Disks and memory

- **Decision:** A node takes few new blocks. Its log is sized by its state, checkpoints reuse files, and segments are compressed. Background writes reach the log's disk 64 KiB at a time.
- **Status:** In use. A spell usually costs less, but **the main job [still misses 100 ms](#on-another-host).**
- **Key figure:** The main job takes 120 MB of new blocks a second, where it took 390. Four runs that began in a forced spell had a p99 of 75 to 313 ms, and one of the earlier design had 504.
- **What lost:** A smaller log by itself, steps of 128 KiB, higher levels of zstd, and one sync for a growing log, which is unsafe.

## The problem

The main job's p99 was 586, 442 and 56 ms. [We had traced](disk-stalls.md) the slow runs to spells in which the virtual disk takes 400 MB/s. The release writes more, and showed no long spell.

Each figure here is one run on a quiet virtual 32-core EPYC without IFMA. Commits c836cd07, c45c6b27 and 11937226 have the switches, and the scripts in `trial/`. No run had a wrong answer.

## The cause

Earlier probes measured only throughput. `spell.py` times each write. These are consecutive direct writes of 256 KiB to new blocks in a spell, in ms:

`2.5 1.1 0.2 0.2 0.2 0.2 0.2 0.2 2.5 1.1 0.2 0.2 0.2 0.2 0.2 0.2 2.5 1.1`

So a spell is no limit on bandwidth. It is **a pause of about 3.5 ms for each 2 MiB of new blocks.** A lone small write and its sync still take 0.3 ms.

| writing at full speed | result |
| --- | --- |
| New blocks | 4 GB/s for 14 GB, then **0.5 GB/s** for 11 GB, then fast again |
| 40 GB of new files, deleting all but the last 4 GB | 3.3 GB/s throughout |
| 40 GB over a ring of 8 GB | 4.5 GB/s throughout |
| Rings of 64 MiB to 5 GiB in turns with new blocks, in a spell on our other machine (`ages.py`) | 11 in 100 writes to new blocks pause, and 0 to 3 to a ring. For four seconds one ring paused like new blocks. |

We cannot see the host. Probably it caches our blocks in its memory, and must wait for each huge page of that once it has used up those at hand. A new machine's own untouched memory is as slow: 350 MB/s, against 11,000 later.

So what counts is the rate of new blocks, and not of bytes. Our logs grew from 7 to 12 GB during the window, so the job took 390 MB/s of them. That pauses the disk for two thirds of the time.
A growing log also syncs twice for each write, and each of its requests waited behind every upload that had piled up. A write of the log then took 14 to 36 ms on average, and a payment waits for several.

## What each change gains

| change | gain |
| --- | --- |
| **A lane's logs are bounded by 1.5 times its states,** or 200 MiB. The bound was 512 MiB here. | With 256 MiB and no other change, the files grew by 150 MB/s and not 390, a write of the log took 0.7 ms and not 2.0, and the p99 outside spells was 48 ms and not 55. **It costs 200 bytes a payment** in checkpoints and pages. |
| **The random head start of a checkpoint is at most 4 MiB.** It had shuffled the shards' turns, and the longest log sets the size of all. | With 192 MiB, the logs take 5.7 GB and not 7.2, for 50 more bytes a payment. |
| **A checkpoint is written over a replaced one.** | Discards fall from 55 MB/s to 5, and new blocks by as much. In a spell with little growth of the log, a second's p99 was 72 to 87 ms and not 117 to 137. |
| **Segments are compressed** with zstd at level −1. | 30% fewer bytes, or 230 a payment, all of them new blocks. By `zstd -b` it costs 0.75 µs a payment, and 35 µs a look-up. |
| Serials and timestamps are stored as differences. | 26 bytes a payment, calculated. |
| **The log's outline is compressed.** | 95 bytes a payment. |
| **A checkpoint waits for an upload,** while its log grows by at most a quarter. | Pages take 13 to 22 bytes a payment, and not 97. |
| A checkpoint packs its amounts. | About 40 bytes a payment, calculated. |
| **A node has one step of background writing under way.** | Nothing outside spells. In them, 120 to 140 ms and not 350 to 890. But the second run was a new machine's first, and lost 0.6 cores, and a later run without turns met no spell. |
| **A step is 64 KiB,** and not 128. | In a spell, 83 to 111 ms and not 124 to 190. It limits a node's background writes to 64 MB/s on a disk that takes a millisecond. |
| Deleted files are freed gently. | We have no run of it alone. With 100 million coins the p99 was 38 and 44 ms, and had been 262. |
| The coin table is 85 to 91% full, and not 82 to 88. | 39.3 bytes a coin with 100 million, and not 40.6. We did not time its longer probes. |

We chose the bound so that the log has its full size by the time that its coins have been minted, two to a payment. A ledger that was restored or minted widely starts with an empty log, which grows for its first gigabyte.

## Forced spells

Most runs meet no spell. So `run.py` fills the disk until it is slow, while the payments are being signed. The spell then lasts for 3 to 24 s of the window.

| build | window, s | p99 of the run, ms | p99 of a second in the spell, ms |
| --- | --- | --- | --- |
| As it was, but for the outline | 33 | 504 | 400 to 830 |
| A bound of 256 MiB, and compression | 33 | 647 | 350 to 890 |
| and one step at a time | 33 | 132 | 117 to 193 |
| and checkpoints over old files | 33 | 109 | 120 to 134 while the log grew, and then 72 to 117 |
| and a log that no longer grows | 60, 33, 33 | 110, 52, 139 | 124 to 190 |
| **and steps of 64 KiB** | 33 | **84** | 83 to 111 |

What is left is the archive and the history, which must grow: 700 bytes a payment. A real store has its own disks.

## On another host

[The comparison with the release](../retired/figures-before-team-leaders.md#one-machine) ran at a108bff7, on a host with more and deeper spells. The main job's p99 was 721, 6,881, 133, 110 and 249 ms, and the first two runs lost cores to the host.
Three forced spells gave 127, 75 and 313. **So the 84 above was a lucky run, and the gain of the smaller step is not shown.** We did not run the earlier design there.

- **The release is not immune.** It had 4,686, 16,384 and 553 ms. Its logs stay at 3.5 GB, so its files grow by only 150 MB/s. That is probably why milder spells had spared it.
- **In the deepest spells the disk took only 200 to 260 MB/s,** with few new blocks among them. A pause for each new 2 MiB does not explain that. Perhaps the host had dropped the log's blocks from its cache, as it seemed to for one ring.
- **A long spell feeds itself.** Checkpoints and uploads fall behind, so the log grows again, and spools spill. Three runs then refused payments with `ledger_full`, and their slowest spent 7 s or more in the client. No earlier trace has that refusal.
  We suspect that the turns starve the files thread until its backlog of pages is long. Try first to lift the turns while pages wait, and to refuse for that backlog with a shorter pause.
- With the stores off this disk, the files grew by 25 MB/s once the logs had their size, and no second's p99 was over 56 ms.

## What lost

- **One sync for a growing log** took 1.3 ms and not 2.0. It cannot tell a tear from damage, so we only timed it.
- **zstd at level 1** left as many bytes and took twice as long. Level 3 saved 2% more and took five times as long. LZ4 left 75% and not 70%.

## Wrong guesses

- **That the host throttles dirty pages.** Its pauses would then come by time, and not at every eighth write.
- **That a log which comes round is as slow as new blocks,** and so that a smaller log gains nothing. Earlier trials of it let uploads pile up, and probably still deleted and made log files.
- **That a smaller log would be enough.** At 220,000 a second it still met a spell, with a p99 of 1,098 ms.
- **That payments cannot be compressed.** Their inputs and change repeat an owner, and their numbers have leading zeros.
