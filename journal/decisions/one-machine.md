# Six nodes on one machine

Subject: Speed

- **Decision:** We use few lanes with large batches, and no special compiler or allocator settings.
- **Status:** Stands, except that releases are now [built with whole-program optimisation](costs.md#cpu). The figures are from
  before every payment was archived. The aim of 500,000 a second on one machine is missed.
- **Key figure:** At 200,000 a second a payment costs 78 µs of CPU with a p99 of 61 ms. The baseline had 114 µs and 198 ms.
- **What lost:** Four lanes a node, link-time optimisation, a single network thread, and compiling for newer processors.

## Background

Unless it says otherwise: `retail`, 20 million coins, and a quiet virtual machine with 32 cores of an AMD EPYC **without IFMA**,
which also runs the load generator. Raw figures are in `results/one-machine/`.

The limit is CPU. We had expected the disk, and it was close behind until [entries were packed](log-entries.md).

## Where a payment's microseconds go

By `perf record` over all six nodes at 250,000 a second (834128e, two lanes a node, 80 µs in all):

| threads | µs | of which |
| --- | --- | --- |
| signatures | 40 | a third is decoding points |
| lanes, on all three replicas | 24 | about 4 fetching coins, 2 copying, 2 in the kernel; no other item is above 2 |
| network | 12 | 7 in the kernel |
| log | 2 | nearly all in the kernel |
| checkpoints and history's files | 1 | more while a checkpoint or a merge runs |

The generator takes 11 µs more. A signature that costs 26 µs on the idle machine costs about 35 on the full one; we suppose
that its cores are halves of real ones. The reference check is timed while the machine is idle, and moved between 49 and 65 µs
from run to run.

On a crowded Xeon with IFMA the signature library was a fifth of 74 µs. The hottest instructions in the lanes were nearly all cache
misses, spread over every table that a payment passes through. We found no one thing left to remove.

## Settings

One run each at 834128e, 250,000 a second, with `perf` attached. Like runs differ by about 3 µs.

| | CPU a payment | p99 | memory a coin |
| --- | --- | --- | --- |
| 4 lanes a node, 24 shards | 89 µs | 226 ms | 127 B |
| 4 lanes, 96 shards | 90 µs | 88 ms | 129 B |
| 4 lanes, 8 shards | 82 µs | 108 ms | 125 B |
| **2 lanes**, 12 shards | 80 µs | 60 ms | 122 B |
| 4 lanes, 24 shards, TLS and credentials | 85 µs | 75 ms | 126 B |
| 4 lanes, 24 shards, the allocator returning memory in 64 KiB steps | 87 µs | 92 ms | 125 B |

Fewer lanes make larger batches, so since 6956045 a node of five cores has two. TLS and credentials cost less than the noise.

## What did not help

- **Link-time optimisation** (thin): 84 µs against 86, which is noise. We left it off.
- **The allocator's options.** Returning memory in small steps saved 2 bytes a coin, and broke up a fifth of the huge pages.
- **Profiles of an overloaded machine.** Queues grow until nothing is in the cache, and the wrong things look expensive.
  They did show that tables keep the size of their worst burst, so these now shrink (cfbb9f1). That was not measured alone.

## Against the baseline

```sh
tollgate bench --workload retail --nodes 6 --coins 20000000 --rate 1000,50000,200000,275000 --seconds 5 --warm-up 2
```

Three runs of each, alternately, on new seeds, with no violation. The median, and the worst in brackets:

| | 0bcd02d | 6956045 |
| --- | --- | --- |
| import, s | 32 (34) | 26 (28) |
| p50 at 1,000 a second, ms | 2.6 (2.7) | 3.0 (3.4) |
| p99 at 50,000, ms | 17 (23) | 35 (37) |
| CPU a payment at 50,000, µs | 334 (350) | 125 (140) |
| p99 at 200,000, ms | 198 (274) | 61 (64) |
| CPU a payment at 200,000, µs | 114 (119) | 78 (87) |
| memory a coin at 200,000, bytes | 176 (177) | 116 (116) |
| disk a payment at 200,000, bytes | 1,713 (1,717) | 1,180 (1,183) |
| p99 at 275,000, ms | 668 (3,752) | 100 (175) |

Latency at light loads got worse, most likely because [threads now wait](threads.md) for larger batches. The windows are short,
and the new version's held no checkpoint, so they flatter its capacity.

## A second round (fe9be44 to d7bae7c)

On a Xeon with IFMA at 280,000 a second, a payment took about 55 µs: lanes 25, signatures 16, network 10 and storage 4. A third of the
network's share is waking other threads. Copying is a fifth of the lanes' time, but it is spread over a dozen callers, and mostly waits for memory.

Three nodes and the load on four 8-core machines with IFMA, at 100,000 a second. Each figure is the mean of eight runs, taken in turn:

| | CPU a payment | |
| --- | --- | --- |
| before | 46.7 µs | |
| prefetching coins without a list, smaller buffers (524c8b7) | 46.6 µs | No gain that we can show. We kept the buffers, and went back to the list, which is plainer. |
| and one network thread, not two | 44.9 µs | Not kept: we did not try it under a flood, which would share that thread with Raft. |
| the last again, in a later series | 44.2 µs | |
| and whole-program optimisation | 43.1 µs | Not kept: a clean build took over nine minutes on a busy machine. |
| and compiled for x86-64-v3 | 41.9 µs | Not kept: it would not start on older processors. |

The reference check there read 40 to 68 µs, mostly about 47. So on a machine that is nearly full, a payment costs about one check. On the 32-core Xeon it
cost 52 to 63 µs from hour to hour, for a check of about 52.

**Beyond capacity the throughput fell by half.** At 330,000 a second on a busy machine, 174,000 were accepted, beside 58 million refusals: a backlog of
millions came back every 100 ms. Now the delay grows with the excess (0d70978, 3dbe9b8). In three alternating runs without IFMA, offered 350,000, the old code
accepted 140,000 to 177,000 and the new 184,000 to 196,000 (`results/one-machine/second-round.csv`). On the quiet Xeon it accepts 265,000 to 330,000 of
400,000 or 500,000, with two, three or four lanes. At 60 µs, and 14 more for the generator, 500,000 a second would need 37 cores.

Those alternating runs also showed a worse p99 at 200,000 a second: 127 to 206 ms, against 98 to 164. Their host withheld a sixth of the CPU. On a quiet
one, with 5 million coins, three more pairs gave 60 to 62 ms against 64 to 82, and undoing any one of the five changes that we suspected moved it by 4 ms at most.

**120 million coins** are as many as this machine's disk would hold: they took over 54 GiB at the peak. The import took 127 s, and a coin 95 bytes. No rate held: p99 was
176 ms at 200,000 a second, and 250,000 and 300,000 were not carried. The disk took 2.4 to 3.2 kB a payment, twice the usual, probably for the
checkpoints of shards that the import had split. We also deleted some gigabytes from that disk during the run, so it is not a clean one.

## What is not shown

- **CPU within the reference check,** for six nodes on 32 cores. Without IFMA it is about 1.5 times the check, and with it 1.0 to 1.2 times.
- **500,000 a second.** The cores run out between 300,000 and 350,000 with IFMA, and below 275,000 without.
- **The cost of `--secure` at capacity,** which is [less than the noise](../retired/earlier-figures.md#one-machine).
