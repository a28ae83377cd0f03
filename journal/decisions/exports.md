# Exports, and audits by watermark

Subject: Restores and audits

## The problem

A restore needs every unspent coin with its owner. Nodes hold only tags, so the coins must come from the archive, and reading all of it takes longer with every day. An hour at the peak is 770 GB of segments.
The audit had a related fault: shards are asked at different moments, so their totals add up only on a quiet ledger, which a real one never is.

## What we chose

| question | choice | why not the other way |
| --- | --- | --- |
| Where the files live | `exports/`, outside `epochs/` | Nodes take every Parquet file below `epochs/` for permanent. They would copy deleted files back, and call a new store a fork. |
| How workers agree | Files have random names, and each manifest is whole in itself. | With fixed names, two attempts must write the same bytes, since a store may let two creates succeed. That fixes the order in which segments are read, and the buffer's size. Locks would need leases. |
| Who does a share | Its numbered worker, or worker 0 if that one is late | Claims by create-if-absent need no numbers, but also need leases. Not built. |
| A store that is down | Go on, and fill it later. | Nodes wait for every store because payments cannot be made again. Exports can. |
| A lost or deleted file | A reader starts from an earlier manifest, and goes on from the same coin. | Pinning would make a restore write to the archive, which a drill cannot. |
| When spends are cancelled | Only in the last merge | Cancelling within a run saves space if coins are spent within the minute, but hides a mint that is made, spent and made again. |
| A new epoch | The restore writes no export. The exporter crosses the cut by itself. | One way to compute the coins is enough, and it must work with no export anyway. |

The rule that a manifest is always true was argued and tested with kills and rival workers. It was not modelled.

## Wrong guesses

- To delete files, the exporter first read only the last manifest of each export, since "changes only add files". With two leading workers that is false, and the test of rivals found the
  files and the manifests out of step. It now reads every manifest that it keeps, and so keeps only 32 besides the two exports. A restore to an earlier time reads up to one cycle of segments.
- A lone worker waited 15 s for shares that a rival had deleted. It now waits only for those of other workers.
- The design expected under two cores at the peak. The first build took 2.5, mostly for things that the prototype did not do: Parquet, files and checking IDs.

## Speed

The aim is 500,000 payments a second on four cores, which is 8 µs each. A transfer of two inputs and two outputs has this floor:

| work | amount | µs |
| --- | --- | --- |
| SHA-256 of the chain and the ID | 13 blocks, at a measured 1.5 GB/s | 0.56 |
| Reading 1,044 bytes and writing 616 | two copies and a CRC each, at an assumed 10 GB/s | 0.5 |
| Sorting 4 rows and merging 8 | an assumed 25 and 10 ns each | 0.2 |
| in all | | 1.3 |

These are from `export_rate` with 6 million payments, 24 million coins and one store in memory. The machine had a load of 50 to 175 on 32 cores, so they are rough.
Each row was run twice, in turn with the one before it. System time was 0.9 to 1.5 µs throughout, with no trend.

| change | user µs before | after |
| --- | --- | --- |
| Sort by the first eight bytes, and then within them | 3.70, 3.73 | 3.55, 3.63 |
| Read a page of keys whole. `parquet` counts a reference for each value. | 3.55, 3.63 | 3.33, 3.26 |
| Give vectors of rows their size at once | 3.33, 3.26 | 3.11, 3.01 |
| Inline `place_of` (a later series) | 2.73, 2.90 | 2.74, 2.81 |
| Write a page of keys whole | 2.74, 2.81 | 2.32, 2.33 |
| Never return memory to the system (one run; not kept) | 3.11, 3.01 | 3.10 |

With system time, it went from 5.0 to 3.3 µs. Pinned to four cores, it made 1.13 million payments a second in 2.0 GiB. That is 2.5 times the floor. The profile is now flat below SHA-256, and no payment waits for this path, so we stopped.

Four billion coins make about 1,000 runs, each read a row group at a time. With that many and two stores, it took 6.4 µs and 2.9 GiB, at 632,000 a second. Decoding on the reader's thread made that 5.4 to 5.6 µs and 2.2 GiB,
but at 486,000 to 512,000 a second. We kept it for the CPU and memory. Whether the lower rate came from the change or from the machine's load is not known. No run had more than 24 million coins, and none was timed over HTTP.

On MinIO with two buckets, two workers were killed 25 times while three nodes took 2,000 payments a second and split 12 shards into 24. The export, the offline audit and the quiet audit then gave the same 206,191 coins and sum.

## The audit under load

| option | verdict |
| --- | --- |
| Each shard reports its totals as of a watermark. | A Settle does not carry its payment's timestamp, so a shard cannot place a spend in time. That needs a new log entry and new state. |
| Bound each shard's totals by the archive before and after. | The slack is all that is in flight, so small faults pass. Not built. |
| Check the books in the archive, and ask the shards what a load cannot explain. | Chosen. |

The price is that a coin which all replicas of a shard have lost shows only in a quiet audit, and the output says so.
A load must not excuse what the old audit would have caught. So the command still waits for quiet first, uses the archive only if the ledger is seen to change, and fails if any look has proved a fault.
It also waits for the watermark to pass its own start, or a dead archive would pass for ever.

## In detail: stages and workers

| stage | when | what it does |
| --- | --- | --- |
| Changes | The lowest watermark has passed a whole minute (`--every`). | It checks the new segments, makes a row of each input and output, and sorts 256 MiB at a time into a **run**. |
| Export | The changes have as many rows as the last export, or there are 1,024 runs. | It merges them with that export. Each spend must cancel exactly one coin, with the same owner and amount, and the rest must add up. Otherwise it exits with an error. |

Both follow splits, and cross into a new epoch at its cut. Each stage is a **job**, divided into shares by stream or by range of IDs. Worker 0 publishes the job, and writes its **manifest** when all shares are done.
It does the shares of a worker that is 15 s late, or later than its own shares took. Without worker 0, nothing is exported.
Any worker may be killed at any moment, and loses only its unfinished shares. Two workers with one number waste work, and do no harm.

The last two exports are kept, with the last 32 manifests since the earlier one and the changes that they name. Nodes neither compare, scrub nor repair `exports/`.
The exporter goes on while any store answers, and later gives the others what they lack. Files are checked only when they are read.
