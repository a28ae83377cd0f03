# The figures of e2d949f and f27bd9e

Every run here has three replicas in three zones, synced writes, real signatures, TLS between nodes, a process for each node and the
public API. The load is open-loop, and every answer is checked. **Capacity** is the highest rate with p99 within 100 ms and no growing
backlog. [benchmarking.md](../../docs/benchmarking.md) has the method. Unless it says otherwise a figure is one run of `retail`.

The **reference check** is the CPU time of one unbatched Ed25519 verification on the same machine, by which machines can be compared.
IFMA is an AVX-512 extension that makes batches of signatures several times faster to verify.

The raw results are in [results/](../../results/README.md).

**Every figure on this page is older than the fixes since f27bd9e,** and than witnesses. [The manual](../../docs/performance.md) has the present ones.

## The second version

The small machines are two-core virtual ones with 8 GiB (AMD EPYC with IFMA), whose network is a software tunnel that takes about half a core of each. Their hosts were shared: the median machine lost 3% of a core to its host,
and the worst 35%. The public API has TLS and credentials, and the archive encodes every payment and then discards it. The builds are plain `--release`. [The tables and charts](../../results/charts/current/README.md) come from
`tollgate bench report results/machines/{15-rates,63-rates,63-long,99-rates}.json --out results/charts/current`.

### 63 small machines

One run of 785 s at 500,000 payments a second on 200 million coins (a8982bb) holds the first rows. It began 25 s after the import. Ten minutes without a fault were followed by the faults, one after another.
All 392 million payments were answered, and none wrongly.

| | measured | aim |
| --- | --- | --- |
| The ten minutes | p50 52 ms, **p99 109 ms** | 100 ms |
| Their worst ten seconds, which were the first | 187 ms | 200 ms |
| 45 s with a tenth of the machines at half speed, drawn anew every 15 s | **p99 389 ms,** against 102 in the 45 s before | a quarter more |
| Five power cuts of 6 s: the slowest payment | 1.34, **1.51,** 1.41, 1.18, **1.66** s | 1.5 s |
| The same, on each return | 0.45, 0.5, 0.5, 0.8, 0.45 s | 1.5 s |
| The node was ready after | 3.6, **6.0,** 4.5, 4.2, 3.9 s | 5 s |
| A zone killed for 12 s: the slowest payment | **6.2 s,** and 1.1 s on its return | 3 s |
| Its 21 nodes were ready after | **5.0 to 7.5 s** | 5 s |
| 20 s of `gateways` at 400,000 a second, in a run of its own | p50 91 ms, **p99 202 ms;** nothing refused | 130 ms |

The two other zones carried the whole load from the second second on, and p99 was back at 240 ms after eight. [An earlier version collapsed there.](../decisions/a-zone-at-full-load.md)

The first version then ran in turns with the second on the same machines, for 14 s each at 500,000 a second on 200 million coins.

| turn | e2d949f: p50, p99, CPU a payment | refusals | a8982bb | refusals |
| --- | --- | --- | --- | --- |
| 1 | 54 ms, 115 ms, 91 µs | 6,210 | 52 ms, 116 ms, 93 µs | 0 |
| 2 | 54 ms, 116 ms, 92 µs | 23,103 | 53 ms, 125 ms, 94 µs | 0 |
| 3 | 54 ms, 135 ms, 91 µs | 19,058 | 52 ms, 113 ms, 94 µs | 0 |

**So the second version is level with the first,** where we wanted two thirds of its p99. It also keeps every payment, and takes 60 bytes a coin here against 104. The first version has no `gateways`, and we did not repeat the faults on it.

### 4 billion coins on 99 small machines

The machines have 792 GiB in all. The ledger had 200 million ordinary coins, and 3.8 billion from wide mints that the load never spends (ba86528).

| | |
| --- | --- |
| Loading | 198 s |
| Five minutes at 500,000 a second, with the restart and the repair below | p50 50 ms, p99 103 ms; 113 ms in the worst ten seconds; the slowest payment 1.1 s |
| Memory | 35 bytes a coin. The median node peaked at 4.0 GiB, and the fullest at 5.2. |
| A node with 120 million coins, killed and started again | ready after 46 s; 15 s when the cluster was idle |
| A node killed for good | all its shards had three replicas again after 137 s, of which 10 s were the grace period |

[capacity.md](../../docs/deployment.md#capacity) has the settings, and plans from these figures.

### More machines

These are probes of 10 s. Each cell has p99, and the rate in thousands a second.

| machines | within 100 ms | beyond it |
| --- | --- | --- |
| 15 (84d5d23) | 67 ms at 120, 83 ms at 150, 87 ms at 180, the most offered | |
| 63 (df3f824, on busier hosts) | 79 ms at 150, 91 ms at 250 | 120 ms at 350. The later a8982bb had 109 ms at 500. |
| 98, with 4 billion coins (ba86528) | 81 ms at 300 | 105 ms at 500, 193 ms at 750. Offered 1,000 they accepted 994, and offered 1,200 they accepted 973, at a p99 of seconds. |
| 240 | not run: we could not get the machines | |

![Scaling](../../results/charts/current/scaling.svg)

The probes are far apart, so the chart shows only lower bounds. **Throughput grows with the machines, at about 10,000 payments a second for each, but capacity within 100 ms grows far more slowly.** In a large cluster a payment
waits for a round of packets at every hop, which puts p99 near 80 ms at any load.

### One machine

Six nodes and the load on a 32-core EPYC without IFMA, with the archive kept. These are three alternating runs of `tollgate bench --nodes 6 --coins 10000000 --rate 50000,200000 --seconds 30`.

| | e2d949f: p99 in ms | 17b1d20 | e2d949f: CPU a payment in µs | 17b1d20 |
| --- | --- | --- | --- | --- |
| 50,000 a second | 37, 36, 36 | 32, 32, 32 | 145, 147, 135 | 146, 143, 141 |
| 200,000 a second | 73, 80, 78 | 64, 62, 70 | 91, 90, 83 | 90, 87, 89 |

So p99 is lower than the first version's, and CPU is level, though the second also archives every payment. In single runs of 60 s, 220,000 a second had a p99 of 69 ms, and 230,000 had 77 ms.
**The aim of 240,000 is missed:** it had 142 ms.

In `retry-storm` at `--capacity 98000`, p99 was normal 3, 5 and 8 s after the stall with the SDK. With clients that resend everything it took 10, 6 and **over 16 s,** against an aim of 10. The last run was on a slower host, and 87c17fa missed there too.

# The first version

The rest of this page was measured on e2d949f or earlier, before [its fixes](what-earlier-versions-got-wrong.md#what-the-first-version-got-wrong). [measurements/](../../results/charts/README.md) has its tables and charts. To draw those again:

```sh
tollgate bench report results/machines/{16-*,64-retail-2,64-hold-5}.json results/one-machine/{retail,pairs,120-million}.json --out results/charts
```

## Separate machines

Two-core virtual machines (AMD EPYC with AVX-512 IFMA, reference check 32 to 46 µs), with the load generator on other machines.
Their network is a software tunnel that uses their own CPU time, and their hosts were shared, so p99 moved by a third from one
hour to the next. Runs of 12 s at c82a56d:

| machines | capacity | the next rate tried | CPU and packets a payment at capacity | highest rate sustained, at any p99 |
| --- | --- | --- | --- | --- |
| 16 | 190,000 | 220,000 at 128 ms | 65 µs, 0.22 | 250,000 at 187 ms |
| 64 | 400,000 | 500,000 at 101 ms | 95 µs, 0.57 | 900,000 at 199 ms, the most offered |
| 64 on quieter hosts, with the same tuning and 8 million coins | 500,000, at 80–86 ms | 700,000 at 102–109 ms | 82 µs, 0.47 | |
| 256 | not measured: we could not get the machines | | | |

Earlier code had a capacity of 200,000 on 16 machines and 300,000 on 64. Those runs are in [the history](../../results/README.md).

![Scaling](../../results/charts/scaling.svg)

![Latency against load](../../results/charts/latency-against-load-retail-slow-nodes-avoided-64-nodes.svg)

**Four times the machines gave 2.1 times the capacity, and we wanted 3.4.** It would have been 2.6 if the run at 500,000 had been one millisecond quicker. At a p99 of about 200 ms it gave 3.6 times. In a large cluster
a payment with a claim crosses the network fourteen times and waits for a batch at most of them, which puts p99 near 80 ms at any load. The journal has
[what we tried](../decisions/many-small-machines.md), and [what helped](slow-machines.md). Sending messages through a
grid of relay nodes, which needs fewer packets, beat direct links at every load.

### 500,000 a second on 200 million coins

| run of five minutes | accepted/s | p50 | p99 | p99.9 |
| --- | --- | --- | --- | --- |
| 64 machines on busy hosts, just after the import (da19d43) | 500,020 | 51 ms | **115 ms** | 184 ms |

So the cluster carries the rate, but misses the aim of 100 ms. Four earlier runs on older code had a p99 of
[137, 101, 123](../decisions/many-small-machines.md#where-that-leaves-us) and [169 ms](slow-machines.md#five-minutes-on-other-machines). The import took about 63 s. A payment cost 83 to 90 µs of CPU and 0.4 packets, and a coin 104 to 136 bytes.

| a fault at that load (da19d43) | slowest payment | worst second's p99 | throughput back after |
| --- | --- | --- | --- |
| one machine loses power | 1.8 s | 1.1 s | it stayed above 98% |
| a zone of 21 loses power | 2.7 s | 1.7 s | 2 s; the rest carry the load at a p99 of 100 to 220 ms |
| that zone returns | 6.4 s | 1.5 s | it stayed above 93% |

No answer was wrong. The effect of a zone's return has [since been reduced](slow-machines.md#a-zone-that-comes-back),
as measured on a smaller ledger.

### Growing and healing

- From 6 machines to 24 with no restart, at 36,000 a second on 20 million coins: p99 was 78 ms over the whole move, which took
  about 50 s, as judged from latency and CPU use. Capacity rose **2.2 times, and we wanted 3.2**; 3.2 times the load had a p99 of
  110 ms.
- A dead machine's 2.5 million coins were rebuilt 13 to 17 s after the grace period of 60 s.
- On one machine, from 3 nodes to 12 at half of capacity: no payment failed, p99 was 65 ms, and the busiest node ended at 1.007 times the mean.
- 1,000 nodes on 63 machines formed in seconds, and passed the checker at 2,000 a second through power loss, pauses, kills and a partition.
  An idle node takes 1.2% of a core and 47 MB. The directory's leader takes 11 to 13% of a core, for 1,100 messages and 660 kB a second.

## One machine

Six nodes and the load on a 32-core Xeon with IFMA (reference check 52 µs), at dc37fb0. One run each of
`tollgate bench --nodes 6 --coins 20000000 --seconds 15 --rate …`:

| a second | p50 | p99 | CPU a payment | memory a coin | p99 with `--secure` | p99 of `pairs` |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000 | 2.8 ms | 7 ms | | 107 B | | |
| 50,000 | 18 ms | 31 ms | 129 µs | 110 B | | 34 ms |
| 150,000 | 26 ms | 93 ms | 75 µs | 115 B | 42 ms | 48 ms, the most offered |
| 200,000 | 28 ms | 48 ms | 68 µs | 120 B | 48 ms | |
| 250,000 | 34 ms | 59 ms | 66 µs | 123 B | 291 ms | |
| 300,000, the most offered | 40 ms | 90 ms | 60 µs | 124 B | 4.8 s | |

Later code of the first version gave the same at 300,000 a second: a p99 of 82 ms and 62 µs, on 10 million coins. It did not hold
350,000 a second.

| aim | measured |
| --- | --- |
| 500,000 a second on 200 million coins | **Missed.** The machine's disk has room for only 120 million coins. On those, 200,000 a second had a p99 of 176 ms, and the cluster could not keep up with 250,000. |
| that import within 5 minutes | 127 s for the 120 million |
| no more CPU for a payment than one reference check | **Missed:** 1.0 to 1.2 times with IFMA, and about 1.5 without |
| 120 bytes a coin | 95 on 120 million coins; on 20 million, 107 at rest and up to 132 |

The `--secure` column's last two figures did not repeat. In three alternating pairs of 10 s at 300,000 a second (2200640), p99 was 163, 59 and 58 ms with it and
98, 67 and 79 without, and the median CPU a payment was 54 µs against 59. So **TLS and credentials cost less than the noise**, which here is more than 5%.

**A soak** of 30 minutes at 100,000 a second (d7bae7c, [raw](../../results/one-machine/soak-2.json)) gave 180 million right answers and a clean audit.
CPU a payment fell from 95 µs in the first five minutes to 89 in the last, and no log passed 2.3 GB. Memory went from 122 to 132 bytes a coin as history
grew. p99 was 52 ms. Three seconds in the second minute were slow, for a reason that we do not know, so **the worst ten seconds
had 221 ms, against our aim of 200 ms**. Fault scenarios shared the processors from the 5th minute to the 21st. An [earlier
soak](../../results/one-machine/soak.csv), which shared the machine with builds, exceeded that aim in 9 of its 180 ten-second windows.

### Against the baseline

Six nodes, 20 million coins, on a quiet 32-core EPYC **without** IFMA. Three alternating runs of 5 s windows: the median, and the worst in brackets.
The windows are short, and no checkpoint fell within those of the newer version.

| | [baseline](../decisions/baseline.md) 0bcd02d | 6956045 |
| --- | --- | --- |
| p50 at 1,000 a second | 2.6 ms (2.7) | 3.0 ms (3.4) |
| p99 at 50,000 | 17 ms (23) | 35 ms (37) |
| p99 at 200,000 | 198 ms (274) | 61 ms (64) |
| p99 at 275,000 | 668 ms (3,752) | 100 ms (175) |
| CPU a payment at 200,000 | 114 µs (119) | 78 µs (87) |
| memory a coin | 176 B | 116 B |
| disk writes a payment | 1,713 B | 1,180 B |

[The journal](../decisions/one-machine.md#a-second-round-fe9be44-to-d7bae7c) compares later changes in the same way. They matter little below capacity.

### Where a payment's microseconds go

On that machine at 250,000 a second, a payment takes 80 µs of CPU in all, which is 1.5 times its reference check:

| | µs | |
| --- | --- | --- |
| signatures | 40 | with the fallback verifier; with IFMA, about 15 |
| lanes: the validator, and the ledger on three replicas | 24 | mostly cache misses, none of them dominant |
| network | 12 | 7 in the kernel |
| log, checkpoints and history | 3 | |

## Other systems

We ran these on 12 cores of a shared AMD EPYC before we began, so they are not from the same machine as any figure above. They do different
jobs, and the last column matters as much as the others.

| | a second | p99 | CPU each | conditions |
| --- | --- | --- | --- | --- |
| Fabric-X committer 1.0.4 | 40,000 | 560 ms | 230 µs | two in, two out, one signature; a mock orderer; one PostgreSQL, not replicated; it gives a total order |
| OpenCBDC, two-phase commit | 32,000–38,000 | 1.1–1.4 s | 271–316 µs | two in, two out; three replicas; no sync on commit; attestations off |
| TigerBeetle | 66,000–74,000 | 255–426 ms a batch | 11–28 µs | unsigned transfers among a million accounts; three replicas; one log, so more machines add nothing |
| Tollgate, `pairs`, 16 machines (32 cores) | 140,000 | 102 ms | 87 µs | two in, two out, two signatures; three replicas, synced |

OpenCBDC's authors report 1.7 million a second on many machines, and a fork of Fabric-X is reported at 499,000 on 19 machines of 64 cores. We
reproduced neither. The most that we measured on that version was 900,000, on 128 cores.

# The first builds with witnesses

The machine is a virtual AMD EPYC with 32 cores and no AVX-512 IFMA, on a shared host. One unbatched signature takes about 50 µs there.
Six nodes, three witnesses, both stores and the load share it and its one disk. No run had a wrong answer.

```sh
cargo run --release -- bench --nodes 6 --coins 20000000 --rate 150000 --seconds 60
```

Each cell has three runs of `retail` at 38b9b87b, which took turns with the last release.

| load | build | p50, ms | p99, ms | servers' CPU a payment, µs |
| --- | --- | --- | --- | --- |
| 150,000 a second, 20 million coins, 60 s | **this** | 34, 39, 34 | **58, 379, 61** | 102, 97, 103 |
| | this, with `--store-latency-ms 40` | 34, 35, 34 | 59, 64, 57 | 103, 105, 102 |
| | 657d967a | 116, 89, 95 | 1,004, 289, 242 | 123, 122, 123 |
| 5,000 a second, a million coins, 15 s | **this** | 14, 14, 14 | 25, 46, 26 | 931, 1,157, 1,005 |
| | 657d967a | 39, 36, 37 | 122, 99, 199 | 1,943, 1,870, 1,861 |

At 150,000 a second, nodes write 2.7 kB a payment besides the archive, and a replica takes 73 to 78 bytes of memory for each coin, buffers included. We have not traced the run of 379 ms.

These are single runs at a42f279b. During the last three, the host took up to one core away on average.

| load | result |
| --- | --- |
| `pairs` at 100,000 a second, 4 million coins, 15 s | p99 is 74 ms, at 134 µs a payment. |
| `retail` at 220,000 a second, 20 million coins, 60 s | Not held: 197,000 a second were accepted. |
| `retail` at 150,000 a second, with both stores in a MinIO on the same cores and disk | Not held: 105,000 a second were accepted. |
| The same, with 40 ms before each call to MinIO | Not held: 122,000 a second. |

## Costs before witnesses

The manual's table of capacity was worked out from 69 µs of CPU a payment on 15 two-core machines, 93 µs on 63 and 127 µs on 99. Those builds wrote 2.1 to 3.3 kB a payment.

# One machine, while a growing log stamped every block

The machine had 32 cores and no IFMA. `git show 821c5b59:results/one-machine/current.csv` has the runs. A payment wrote 3.5 to 3.7 kB at 150,000 a second.

Each cell has three runs of `retail` at 353dc50b, which took turns with the last release.
**The host was shared.** It took away 1.5 to 2.5 cores on average during this build's turns, and 3.0, 0.0 and 1.9 during the release's.

| load | build | p50, ms | p99, ms | servers' CPU a payment, µs |
| --- | --- | --- | --- | --- |
| 150,000 a second, 20 million coins, 60 s | **this** | 33, 43, 31 | **301, 438, 99** | 98, 84, 98 |
| | this, with MinIO and `--store-latency-ms 40` | 25, 35, 62 | 53, 87, 320 | 95, 102, 102 |
| | 657d967a | 494, 86, 218 | 7,864, 247, 2,998 | 128, 124, 121 |
| 5,000 a second, a million coins, 15 s | **this** | 19, 12, 12 | 43, 21, 23 | 910, 776, 803 |
| | 657d967a | 50, 35, 41 | 197, 92, 109 | 1,801, 1,887, 1,999 |

MinIO held both stores, on the same cores. Its data was in memory, since a real store has its own disks, and its CPU is not counted.

These are single runs at 59751efa on a quieter host, which took under 0.2 cores. `retail` ran for 60 s on 20 million coins.

| load a second | accepted a second | p50, ms | p99, ms | servers' CPU a payment, µs |
| --- | --- | --- | --- | --- |
| 150,000, with `--store-latency-ms 40` | 150,000 | 26 | 51 | 98 |
| 250,000 | 229,000 | 213 | 17,826, and 0.7% unanswered | 85 |
| 300,000 | 246,000 | 5,505 | 10% unanswered | 83 |
| 200,000 of `pairs`, on three nodes for 20 s | 200,000 | 53 | 100.4 | 112 |
