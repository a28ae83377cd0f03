# The figures before team leaders

These are of builds in which every node led shards. [The manual](../../docs/performance.md) has the present ones.

## One machine

The machine is a virtual AMD EPYC with 32 cores and no AVX-512 IFMA. One unbatched signature takes about 50 µs there.
Six nodes, three witnesses, both stores and the load share it and its one disk. No run had a wrong answer.

```sh
cargo run --release -- bench --nodes 6 --coins 20000000 --rate 150000 --seconds 60
```

These are [all the runs](../../results/one-machine/current.csv) of `retail` at a108bff7. The first three of each cell took turns with 657d967a. A star marks a run from which the host took 1 to 5.6 cores, and the others lost under 0.2.

| load | build | p50, ms | p99, ms | servers' CPU a payment, µs |
| --- | --- | --- | --- | --- |
| 150,000 a second, 20 million coins, 60 s | **a108bff7** | 63, 67, 30, 32, 28 | **721\*, 6,881\*, 133, 110, 249** | 104, 98, 91, 93, 91 |
| | 657d967a | 283, 2,196, 94 | 4,686, 16,384\*, 553 | 119, 121, 119 |
| 5,000 a second, a million coins, 15 s | **a108bff7** | 14, 13, 12 | 27.5, 24.3, 21.4 | 817, 792, 726 |
| | 657d967a | 41, 38, 38 | 113, 172, 108 | 1,955, 1,818, 1,907 |

**The disk sets the p99 under load.** It has [slow spells](../decisions/new-blocks.md), in which it pauses for each 2 MiB of new blocks. Most of those are the two stores'.
Spells depend on the host, and on this one every run of the main job had slow seconds. Outside them, its p99 is about 50 ms.

These are single runs of that build, for 60 s on 20 million coins unless stated. MinIO held both stores on the same cores. Its data was in memory, since a real store has its own disks, and its CPU is not counted.

| load a second | accepted a second | p50, ms | p99, ms | servers' CPU a payment, µs |
| --- | --- | --- | --- | --- |
| 150,000, with `--store-latency-ms 40` | 150,000 | 31 | 151 | 88 |
| The same with MinIO | 150,000 | 24 | 49 | 89 |
| 200,000 | 200,000 | 39 | 7,045 | 86 |
| 250,000 | 196,000 | 561 | 15% unanswered | 103 |
| 50,000 for 30 s, on 100 million coins | 50,000 | 21 | 78 | 130 |

| aim | result |
| --- | --- |
| p99 within 100 ms at 150,000 a second | **Missed in all five runs.** Met in the one run whose stores were off the nodes' disk. |
| 300,000 a second without IFMA, at 58 µs a payment | Missed. Even 200,000 is not held on this disk. |
| p99 within 20 ms at 5,000 a second, on three cores | Missed. The servers take 3.6 to 4.1 cores. |
| At most 2.6 kB written for a payment | Met, with 2.44 to 2.58 kB at 150,000 a second. |
| 100 million coins at 40 bytes of memory each, with p99 within 100 ms | Met, with 39.4 bytes and 78 ms. |

## One machine with IFMA

These are [single runs](../../results/one-machine/with-ifma.jsonl) at d1ea05b0, on another virtual EPYC with 32 cores and one disk. The short ones are only probes.

| load | result |
| --- | --- |
| `retail`, six nodes, 20 million coins, 60 s | **Not held** at 250,000 or 400,000 a second: 223,000 and 321,000 were accepted, at 51 and 48 µs a payment. |
| 500,000 a second on 10 million coins for 15 s, **with all files in memory, so nothing is durable** | p99 is 70 ms, at 41 µs a payment. |
| `pairs`, three nodes, 250,000 a second for 12 s | p99 is 86 ms, at 50 µs a payment. |
| TigerBeetle aea893f0: three replicas, four clients, a million accounts, 3 million unsigned transfers | 115,000 a second, with a p99 of 1,410 ms a batch. |

## 63 small machines

54 nodes and nine witnesses each had a virtual two-core AMD EPYC with IFMA, on shared hosts whose speed varied by up to a factor of two. Their network was a tunnel that ran on the same cores, and their file system had no journal.
Four more machines made the load, with TLS and credentials. The build was bbcff580, profile-guided as by `scripts/build-tuned`, with default settings.

This is [one run](../../results/machines/63-held-long.json) of `retail` on 200 million coins, at 500,000 a second for ten minutes after 30 s of warm-up. The archive was two MinIO stores, each on eight more machines. No answer was wrong or missing.

| p50, ms | p99 | p99 of the worst ten seconds | slowest | servers' CPU a payment, µs |
| --- | --- | --- | --- | --- |
| 40 | **92** | 153 | 1,155 | 76 |

**The hosts matter.** None of these took over a quarter of a core from a server. An earlier build had 112 ms on quiet hosts, and 255 on busy ones with older processors. Without IFMA, it had about 125 ms at 340,000 a second.

These trials followed on the same cluster, once each. Machines were cut off for 6 to 12 s, with their connections left open.

| | result | aim |
| --- | --- | --- |
| A witness is cut off | The slowest payment takes 0.44 s, or 0.22 if it has no rival. Calm seconds are alike. | 0.3 s |
| A node is cut off | 0.94 s | 1 s |
| A zone is cut off | 1.9 s, and 1.2 on its return | 2 s |
| A tenth of the machines run at half speed | A second's p99 is 94 to 187 ms, and mostly about 120. | 130 ms |
| A million a second | **It collapses:** 484,000 a second are accepted. | 150 ms |

For 30 s at 9ba4a3fd, with no archive, `gateways` had a p99 of 121 ms at 500,000 a second.
[The journal](../decisions/sixty-three-machines.md) has every run, and where the time goes.
