# What a node writes besides its log

Subject: Disks and memory

- **Decision:** Segments are encoded once and written past the page cache in small steps. Shards upload in turns. A shard's log grows to 192 MiB between checkpoints.
- **Status:** In use, except that large writes are [no longer stamped ahead](disk-stalls.md), and logs and steps are [smaller](new-blocks.md).
- **Key figure:** A payment writes 2.66 kB with both stores, once the log has its full size. It was 2.7 kB without them, and the aim is 2.6.
- **What lost:** Resting between the steps of a file, and [spacing uploads](steady-uploads.md) as well as giving them phases.

## The problem

The main job's p99 was 58, 379 and 61 ms at 150,000 payments a second, and the aim is 500,000 on the same disk. We never reproduced the bad run, so we took each suspect in turn.

In a profile of 8dd51726, the archive's threads had 9.7% of all samples and the files thread 1.2%. A quarter of the archive's share went to zeroing fresh pages, for its buffers and the page cache. A fifth was SHA-256, since each store had its own encoding.

| bytes for a `retail` payment, calculated | floor | before | now |
| --- | --- | --- | --- |
| Three logs | 1,200 | 1,500 | 1,500 |
| Two stores | 750 | 750 | 750 |
| Three rows of history | 150 | 150 | 150 |
| Checkpoints of 20 million coins, and the spool's pages that they force out | 0 | 1,000 | 230 |

So 500,000 a second need 1.3 GB/s, and needed 1.7. The archive's floor in CPU is its hash chain, 0.38 µs.

## The trial

Commit 5b99b308 has a switch for each change, and the script that ran them. The machine was a quiet 32-core EPYC without IFMA, and the command `bench --nodes 6 --coins 3000000 --rate 150000 --seconds 18`.
Each row is one run, in this order. The host withheld 149 s of CPU during the first seven, and the medians suggest that the first rows bore most of that. **So the first row overstates the gain.**
The bytes leave out the blocks that a growing log stamps ahead, which `bench` now counts too. By the kernel's count, each whole run wrote 15 to 16 GiB, and we put about a third of that down to them.
CPU seconds are for the whole run of 4.7 million payments and mints.

| | p50, ms | p99, ms | the slowest percent's ms in syncs | bytes a payment | archive's CPU, s | files' CPU, s |
| --- | --- | --- | --- | --- | --- | --- |
| Every switch off, but encoding once | 61 | 173 | 49 | 2,797 | 34.3 | 10.2 |
| **All changes** | 43 | 84 | 31 | 2,474 | 19.9 | 4.2 |
| With a rest of 15 ms after each MiB | 41 | 105 | 45 | 2,515 | 21.7 | 4.8 |
| Segments through the page cache | 38 | 130 | 93 | 2,541 | 22.0 | 4.2 |
| Spacing, and no phases | 36 | 79 | 44 | 2,530 | 18.2 | 3.9 |
| **Phases, and no spacing** | 36 | 75 | 35 | 2,523 | 20.2 | 3.9 |
| Checkpoints after 32 MiB | 36 | 72 | 30 | 2,866 | 19.0 | 6.0 |
| **All changes** | 36 | 71 | 29 | 2,525 | 19.5 | 3.5 |

- **Direct writes** gain most in the tail. [An earlier trial](steady-uploads.md) had found nothing in them beside spacing. It wrote one file at a time, and we have not found out whether that was the difference.
- **Phases** and spacing each do the other's job. Phases delay no upload, which matters when a spool fills in a second and spills after three, so spacing is gone. A backlog now drains four uploads at a time.
- **Rarer checkpoints** save 340 bytes here, and more with more coins. They did nothing for the tail at this rate. The bound on a restart's replay now grows with the cores that replay. The price is a larger log, and we did not time restarts again.
- **Resting** was meant to make the pace perfectly steady, and was worse or no better.
- **The reused buffer** and **direct checkpoints** had no runs of their own. Together with the noise, they are what is left of the first row: at most 12 s of the archive's CPU, and 4 s of the files'.
- **Encoding once** has no switch. It saves one pass of `archive_cost`'s append, which takes 0.57 µs.

The archive's 19 s are 4 µs a payment, which is far from the floor. In a profile at 80,000 a second, half of its samples were the ledger's first seal, which writes a hundred files for each shard. After that a payment took about 2 µs on a busy machine, and that includes the routine checks, whose cost is fixed.

## Every byte

With those stamps counted, we gave three nodes the main job's state each: `bench --nodes 3 --set cores=5 --coins 2000000 --idle-coins 8000000 --rate 200000,200000 --seconds 20`, with files in memory.
A payment wrote 3,890 bytes in the first window, while the logs grew to about 2 GB each, and 2,661 in the second. So a larger log costs a new node more writes at first. A longer replay would meet the aim, and take yet more room.

Counting the stamps also showed a cause of the tail that we had not suspected. A growing log stamped 32 writes' worth at once, up to 8 MiB, in a sync that payments wait for. It now stamps four writes' worth, or 1 MiB at least.
These runs of `bench --nodes 6 --coins 3000000 --rate 150000 --seconds 12` took turns on a shared disk, with logs that grew throughout. One more was cut off by our time limit.

| writes stamped ahead | p99, ms | p99.9, ms | the slowest percent's ms in syncs |
| --- | --- | --- | --- |
| 32 | 77, 77 | 106, 112 | 44, 32 |
| **4** | 55, 56 | 70, 69 | 9, 9 |

## The size of a step

A throw-away script made six logs write and sync 1,500 bytes a payment, every 4 ms, beside twelve writers of 8 MiB files with 1,000 bytes a payment. Builds shared the disk, and each cell is one run of 3 s.

| a sync's median and p99, ms | 300,000 a second | 500,000 | 500,000, with direct logs |
| --- | --- | --- | --- |
| No files | 0.8, 4.7 | 1.3, 7.2 | 1.3, 7.3 |
| Steps of 1 MiB, as in the trial | 1.5, 7.8 | 2.5, 9.9 | 3.1, 15.4 |
| **Steps of 128 KiB** | 1.1, 5.3 | 1.8, 5.7 | 2.0, 5.8 |

## 100 million coins

`bench --nodes 6 --coins 100000000 --rate 50000 --seconds 30 --discard-archive` ran once, in the trial. The disk could not have held its archive. The p99 was 39 ms, and no second's was over 47. A coin took 40.1 bytes, with two spare buffers of 13 MiB where there is now one.
A payment wrote 6.1 kB. States of that size are larger than the bound on replay, so checkpoints write as much as the logs or more.

## What we left

Runs of history still go through the page cache, since lanes read them. A look-up probes the filter of each run whose expiries include its own. That is a few runs, unless clients give one expiry to millions of payments, as an import does.
