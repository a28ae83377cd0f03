# What keeping every payment costs

Subject: Disks and memory

- **Decision:** Releases are built with the profile `dist`. The log that a restart replays has one limit for the whole lane. A node returns the gaps in its memory once many coins have gone.
- **Status:** The aim of no more CPU a payment than at e2d949f was missed here, and is [now just met on one machine](../retired/earlier-figures.md#one-machine). The aim of a restart within 5 s is met on one node alone, and in four trials of five under load. The memory was [traced later](a-full-node.md#memory): 40 bytes a coin is met on two cores, and on 32 [only in a short run](flat-memory.md#100-million-coins).
- **Key figure:** `retail` takes 95.7 µs a payment, or 90.2 with `dist`, against 80.7 at e2d949f. A two-core node with 10 million coins is ready in 3.0 s.
- **What lost:** Whole-program optimisation in the `release` profile, a lower ratio of log to state for every shard, and returning gaps all the time.

## CPU

Tags, signatures in the log, the spool, the archive and ledger time had each been measured alone. These runs measure them together:
`tollgate bench --nodes 6 --coins 10000000 --rate 200000 --seconds 30 --json`, alternately, on a quiet 32-core EPYC without IFMA, where the
reference check takes 49 µs. "Now" is 920ba2a with the changes below. The runs are in [costs.csv](../../results/one-machine/costs.csv).

| median of three (worst) | CPU µs | p50, ms | p99, ms | signatures | lanes | network and API | log and files | archive |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| e2d949f | 80.7 (93.4) | 36 | 65 (2,720) | 39.4 | 27.2 | 11.5 | 2.7 | |
| now | 95.7 (95.8) | 43 | 87 (95) | 43.4 | 34.6 | 13.4 | 3.7 | 0.7 |
| now, `dist` | 90.2 (94.6) | 39 | 71 (76) | 42.0 | 31.6 | 12.7 | 3.3 | 0.6 |

We had expected the archive to be the cost, and it is a twentieth of the difference. Half is in the lanes, spread thinly: making tags, the second
table of claims, and copying larger entries. The signature threads take 4 µs more though their code has hardly changed. We suspect smaller
batches, or processors that share cores on a busier machine, and have shown neither.

Offered 300,000 a second, which is more than this machine carries, e2d949f accepted 285,000 (236,000 at worst), and b3c5cc4 only 198,000.
The generator changed between the two as well, so this does not say which side is at fault.

We compared again at 41a5400, with `tollgate bench --workload retail --nodes 6 --coins 10000000` and `--rate 50000,200000 --seconds 25` or `--rate 300000 --seconds 15`.
Each row is [a single run](../../results/one-machine/rates-41a5400.csv) on a 32-core EPYC, whose host withheld 2 to 9% of its CPU time. We did not record whether it had IFMA.
The reference check took 71 µs at the two lower rates, and 49 to 53 µs at the highest. The gap remains.

| offered a second | commit | accepted a second | p50, ms | p99, ms | CPU µs |
| --- | --- | --- | --- | --- | --- |
| 50,000 | e2d949f | 49,994 | 24 | 43 | 151.0 |
| 50,000 | 41a5400 | 49,997 | 21 | 49 | 193.5 |
| 200,000 | e2d949f | 200,009 | 46 | 116 | 85.8 |
| 200,000 | 41a5400 | 185,288 | 142 | 10,682 | 94.7 |
| 300,000 | e2d949f | 257,489 | 140 | 13,304 | 80.4 |
| 300,000 | e2d949f | 231,973 | 179 | 10,551 | 78.5 |
| 300,000 | 41a5400 | 212,723 | 872 | 18,350 | 90.3 |

What the profile led to:

- A payment's accessors and a bucket's methods were called across crates, even inside the prefetching loop. They are inlined now.
- Prefetching allocated a list each time. Screening made each input's tag twice. Abort records were searched by ID, and now by ticket.
- The cache of spenders took its index from an ID's last bytes, which had become its expiry. So payments of one second shared a few places.

We did not measure these apart, and together they do not close the gap. `dist` is fat LTO with one unit of code generation. It took eight minutes
to build on a busy machine, and would do much of that again for each test program, so `release` stays as it was.

Not tried: keeping a claim beside its coin (the two tables of claims are about 5% of a lane), sending Settles in bulk, and profile-guided optimisation.

## Restarting

A node with two cores has one lane, which replays its shards one after another. With 10 million coins and 471 MB of log on disk, that took 2.9 to 4.3 s
of CPU on a busy machine. Each shard could let its log grow to twice its state, or to 32 MiB however small it was. So shards that grew in step, or
many small ones, had no useful limit.

A ratio of one for every shard would have doubled the writing of checkpoints everywhere. Instead the lane begins a checkpoint when all its logs together
exceed 256 MiB, or its states if they are larger. Shards then take turns, and each log still reaches nearly twice its share. Replay also kept all the
entries in memory until it had read the last. It now reads them twice instead.

After `tollgate bench --nodes 1 --shards 6 --set cores=2 --coins 10000000 --rate 24000 --keep` for 59, 68 and 77 s, a node on two cores of the quiet machine was
ready in 3.01, 3.05 and 2.97 s, with 2.1 s of CPU. Its files may have been in the page cache, and it had no partners to catch up with.

## Memory on 100 million coins

`tollgate bench --nodes 1 --coins 100000000 --rate 24000 --seconds 30 --json` at 4b45e45, one run each:

| coins to a mint | cores that the node is sized for | bytes a coin |
| --- | --- | --- |
| 2, as `bench` makes them | 32 | **46.1** |
| 64, by changing `COINS_PER_MINT` | 8 | 38.9 |

We had predicted 38.8 for the first row. History's filters for 50 million mints explain 1.1 of the 7.2 bytes between the rows. We suspect what each lane
and thread holds for the rest, and have not traced it. The first node was still growing slowly when its run ended.

## Returning memory

The allocator returns only whole huge pages, since [breaking them up slows every spend](coin-tags.md#the-table). So a node now has it return smaller gaps
once, each time that a sixteenth of its coins has gone. We added one such call to the end of the table's example, where 10 million coins of 40 million are
left. It took 4 ms, and the process went from 55 bytes a coin to 46, of which the table holds 33. Linux may slowly fill such gaps again to make huge pages,
unless `khugepaged/max_ptes_none` is 0.
