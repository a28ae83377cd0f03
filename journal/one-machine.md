# Six nodes on one machine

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
- **Profiles of an overloaded machine.** Queues grow until nothing is in the cache, and the wrong things look dear.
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

## What is not shown

- **CPU within the reference check.** Without IFMA it is 1.5 times the check. With IFMA it is 1.16 times, at 300,000 a second (dc37fb0).
- **500,000 a second.** This machine's cores run out near 275,000. One with IFMA held 300,000. 200 million coins were not tried.
- **120 bytes a coin during checkpoints.** The one run of 6956045 that held some, on that crowded machine, ended at 123.
- **A quiet soak, and the cost of `--secure` at capacity.** [The figures](../docs/performance.md#one-machine) leave both open.
