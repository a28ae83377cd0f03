# A restore that counts once, and does not swamp its stores

Subject: Restores and audits

- **Decision:** Workers also follow the streams and count the serials. A reader fetches its part of the spends in a few large reads. `found` takes the plan's recent count.
- **Status:** In use. These figures are from one machine, or are arithmetic. [The full ledger then took 17 minutes](where-the-time-goes.md#the-third-restore).
- **Key figure:** With ten times the ledger, the commands made 7,514 calls against 7,362. Before, they made 25,378 against 13,585.
- **What lost:** Nothing that was built. The nodes still read the archive three times, which is now the longest step.

## What grew with the ledger

[The second restore of the full ledger](where-the-time-goes.md#the-second-restore) was stopped after 22.5 minutes. We read the path again, and then counted its calls.

| before | now |
| --- | --- |
| The command read the head of every segment, twice, through one endpoint of each store. | Workers follow the streams, and the command goes on from where they stopped. So it alone says where a stream ends. A worker uses only the stores in which it sees that chore. |
| The command counted the serials of every stream, from whole segments. | Each share of the count does some streams. That code is still apart from the code that it checks. |
| A merge divides its buffer among its runs. With 400 runs of spends it fetched one row group at a time, 64 at once, and began anew for each shard. That is about half a million requests for each reading of 81 GB. | It merges 32 runs at a time into its scratch folder, once for all neighbouring shards. That makes about 90,000 for the workers, and as many for all nodes. It costs 81 bytes of disk for each spend. |
| The index of a full file of coins was just too long for one read. | It takes one. |
| A reader kept up to 64 reads open, and gave up its whole share after 8 s of refusals. | It keeps 8, and tries for about half a minute. A store that refuses at once is left alone for 5 s, and not 120. |
| If one store refused and the other lacked a file of spends, the file was lost, and **that reader then read every stream.** A refused write leaves just such a file. Two refusals of a segment counted as damage. | It waits for the store that refuses, and only wrong bytes are damage. We found this by reading, and do not know whether it happened on the full ledger. |
| After its own share, the command waited as long again for a missing worker, in each chore. | It waits in proportion to the shares that are left, and at least 15 s. It begins that worker's later shares at once. |
| `found` counted again. `plan --retire` looked twice for the parents of the payments beyond the cut. | Each is done once. |
| Above 5.5 billion coins ever made, 109 workers got 216 shares, so that each stream was read twice up to its split. | That happens above 7.3 billion. A share needs 6 GB of scratch, and not 4. |
| If payments were carried, the two halves of a split went to different teams, which both read the stream before it. | Neighbours stay together. |
| A share read a stream's offshoots only after that stream. `found` listed the stores six times. | They are read side by side, and each store is listed once. |

## Why `found` may take the count

Its own count proved two things: that the coins add up, and that the nodes can still read them.

The first follows from the cut, the window of IDs and the coins that the kept payments spend. The plan's file has a digest of those and of the counts, so `found` counts again if any differs. It still checks the sum against the payments' totals, and each node still counts its shards from the archive.

The second was only ever true of the moment of reading, since the nodes load later. So a count stands for an hour, and `found` has the workers follow every stream again. That shows a lost segment or a damaged head.
**It does not show rows that have been damaged in every store within that hour.** The nodes then refuse to load, as they would if that happened just after `found`.

We first meant to leave the count in the stores, like the spends. But a later plan from fewer stores would have taken it too. Counts for each slot would serve any new ranges, but a cluster of the old size needs only sums of the old ranges.

## One machine

Nine nodes with 36 founding shards, which each split once, and then 37 workers. Two MinIOs answered through a proxy that counted calls and added 40 ms to each. All shared six cores with other tests, at a load of 50 to 270.
Each column is one run on a ledger of its own, with no export. The gains were not measured one by one.

| | 2 million coins: f2806541 | now | 20 million: f2806541 | now |
| --- | --- | --- | --- | --- |
| Segments, and MB in each store | 884, 193 | 424, 185 | 6,526, 1,556 | 3,630, 1,535 |
| The commands' calls | 13,585 | 7,362 | 25,378 | 7,514 |
| MB that they read | 168 | 103 | 526 | 171 |
| Their CPU, s | 4.1 | 3.3 | 8.2 | 4.3 |
| The workers' reads of spends | 7,416 | 2,376 | 7,595 | 2,555 |
| Their most open requests | 603 | 153 | 659 | 170 |
| MB that they read | 1,164 | 601 | 5,823 | 3,689 |
| Their CPU, s | 13 | 11 | 62 | 49 |
| The nodes' reads of spends | 7,776 | 648 | 7,884 | 756 |
| Their most open requests | 471 | 79 | 387 | 78 |
| MB that they read | 1,232 | 602 | 6,317 | 5,629 |
| Their CPU, s | 12 | 14 | 105 | 115 |
| From the plan to the audit, s | 63 | **81** | 154 | 124 |

The old build's ledgers had twice the segments, which accounts for some of its calls. The times say little, since the machine's load differed. But a small restore with workers does pay for two more chores, at 5 to 10 s each, and the nodes pay for writing the spends to their disks.
With the nodes killed under load, the parents were sought once, and `found` took the count.
With one worker missing, and stores that took 12 requests at once, the small restore met 528 refusals and ended after 106 s. Each command waited for that worker once.

## The full ledger, by arithmetic

It had 370 GB of payments and about 81 GB of spends, and the workers read 2 GB/s.

| step | minutes |
| --- | --- |
| Following the streams, in both commands | 1.5 |
| Sorting the spends | 3 |
| Counting | 4 |
| The commands' listings, sealed files and searches for the cut | 4 |
| Loading three replicas | 11 |
| In all | 24 |

A cluster that dies under load adds 3 minutes, to look for parents. A node needs about 19 GB of disk while it loads.

## What is left

- One replica could load, and give the others its checkpoint. That would save two of the five readings, but a founding replica would need a new way to start.
- The commands search every stream for the cut four times, and list all sealed files three times.
- A plan that is made again after salvage has no count, so `found` then makes one.
