# A node at the full ledger's size

Subject: Disks and memory

- **Decision:** `bench --idle-coins` fills a ledger with wide mints. Nodes of this size keep three large shards each, and get higher rates for checkpoints and snapshots. A node does not return the gaps that growth leaves.
- **Status:** In use. The aim of 40 bytes a coin is met by a two-core node, and was missed by one that is sized for 32 cores. That miss and the soak's growth were [traced later](flat-memory.md).
- **Key figure:** A two-core node with 121 million coins takes 35 bytes a coin, under load and through checkpoints and a repair.
- **What lost:** Returning the allocator's gaps once after a large import.

Four billion coins on 99 machines are 121 million on each. Before paying for that run we tried one team of three nodes, each held to two cores by `taskset`. One had its files on a disk and
the others in memory, and the archive discarded. The machine had a load average of 130 to 230 on 32 cores, and the nodes' threads waited for a processor twice as long as they ran. So the times are upper
bounds, and we quote no latencies. The code was eb934fb with `--idle-coins`.

## Loading

| | time | a node's CPU time |
| --- | --- | --- |
| 6 million coins, two to a mint | 43 s | 23 s |
| 115 million, 2,048 to a mint | 205 s, and 210 s in a second run | 80 s |

The importer's limits counted mints, so it would have signed 1.3 GB of wide ones at a time. It now weighs each by its outputs.

With `split_coins = 100000000` nothing was split, and no mint was refused for lack of memory. A node's files took 4.7 GB after the import, and at most 10 GB in the ten minutes of load that followed, at 15,000 payments a second.

## Restart and repair

| restart | loaded its replicas | ready |
| --- | --- | --- |
| just after the import, with 3.6 GB of log (two runs) | 38 s; 49 s | 43 s; 54 s |
| with new checkpoints, after 150 s away under load | 32 s | 59 s |
| the same on a less busy machine, after 135 s away, with 131 million coins | 11 s | 18 s |

After an import, nearly half of the replay is the table's growth, and it runs mostly on one core. All four restarts caught up from the log. So we did not see a snapshot replace a replica's state, which by arithmetic takes
memory for two more shards: 6.4 GiB in all.

We killed a node with `grace_s = 5` and started an empty one in its zone. Its last shard was installed 204 s after the kill. The first copy began only after 73 s, because a snapshot must name its receiver
as a member. So the leader first finishes the checkpoint that it is writing, and then writes another, each of 1 GB at 32 MiB a second. With `checkpoint_rate` and `snapshot_rate` at 128 MiB the repair took 137 s.
No node passed 4.04 GiB in either.

## Memory

The table takes 29.7 bytes a coin. A two-core node took 35 in all. For one node that is sized for 32 cores we ran `tollgate bench --nodes 1 --coins C --idle-coins I --rate 24000`, with 100 million coins in all, once for each figure:

| bytes a coin | as it is | returning gaps once, 10 s after the growth has ended |
| --- | --- | --- |
| the archive discards; C is 3 million | 40.9 | 38.3, though it carried only 15,000 a second |
| with an archive; C is 10 million | 43.6 | 42.8 |

- **About 3 bytes are gaps.** A part that grows never fits the block that it leaves. Having the allocator return them took the first row from 40.9 to 37.7.
- **About 8 bytes follow the threads and shards,** not the coins: 8 lanes, 48 shards with 70 to 100 MB of spools, and over 90 threads that each have a heap. Of those, 50 belonged to the archive. We did not divide this further.
- **Narrow mints add about 1 byte,** in history's filters, until they expire.

So we tried returning the gaps once after an import. It freed 240 MiB, and 40 s of load with a real archive took 350 MiB again. It also breaks up huge pages, so we removed it. A limit on the archive's threads is the next thing to try.

We had believed that the table lies on huge pages. After growing, only 14 to 17% of a node's memory did, against nearly all of a node that was loading a snapshot. The allocator returns a free huge page piece by piece if
a part of it has been used again meanwhile, which we suspect is the cause. We did not measure what it costs.

## A short soak

Fifteen minutes of `workloads/steady.toml`, at 10,000 a second with one-minute expiries and a million coins, gave no wrong answer. Disk and CPU a payment showed no trend. A node's mean memory was 357 MiB in the fifth minute, 404 in the
tenth and 435 in the fifteenth, so **it had not stopped growing**. Without huge pages, and with gaps returned promptly, a node took 166 MiB in the fifth minute and 186 in the eighth. So about half is the
allocator's. We have not traced what still grew. The archive's caches, which fill slowly up to 32 MiB, may be part of it.

## The run itself

It had 99 machines and 12 load machines, at ba86528. [The performance page](../retired/earlier-figures.md#4-billion-coins-on-99-small-machines) has the figures, and they were close to the rehearsal's: 198 s to load,
35 bytes a coin, 46 s to restart and 137 s to repair. The restart spent 40 s of that in loading, against 15 s for the same node a few minutes earlier, when the cluster was idle. We did not find out how much of the difference is the longer log,
and how much the machine's other work. The planner also split seven shards along the way, which must have been for their load, since none came near `split_coins`.

## One team with no special settings

Later we ran three two-core nodes with witnesses, credentials and 110 million coins in four shards, at 10,000 `retail` payments a second. The build was 4342caeb, and the archive was discarded. Two nodes had their files in memory.
The machine had a load average of 100 to 180 on 32 cores, and calm seconds had a slowest payment of 50 to 700 ms. So the times are upper bounds, from one run each. No answer was wrong.

| step | result |
| --- | --- |
| Import | 120 s, and 32 bytes of memory a coin |
| A node is killed and started under load | Ready in 30 s, so within `grace_s`: about 8 s to open its disk, 21 s to load and replay, and 1 s to catch up |
| A node starts empty | Whole in 205 s, against a target of ten minutes. The first copy began after 69 s, since a snapshot must name its receiver. |
| All four shards split at once | Each new shard was led within 60 ms |
| A lane through those splits and the checkpoints that follow | It used at most 38 ms of CPU time in any 100 ms, against a median of 20 (`perf`, at 500 Hz) |

We found no stall of a lane, and changed nothing. `perf` would not show a lane that sleeps on its disk, though the traces' hops and queues stayed at a few milliseconds.

Two things are unexplained. The slowest payment took 2.1 s as the first snapshot was installed. And 35 s after the splits, the nodes fell behind the load for half a minute, and payments took up to 25 s. Their traces waited in admission and in the client,
which suggests that the signature threads got no processor. A quiet machine must confirm that.
