# Baseline

Subject: Speed

- **Decision:** Later versions are measured against 0bcd02d, the first commit that works from end to end.
- **Status:** The commit is still the baseline. [one-machine.md](one-machine.md#against-the-baseline) has better figures for it, from a
  quiet machine.
- **Key figure:** 40,164 payments a second at 70 µs of CPU each, on an overloaded machine.
- **What lost:** Nothing. This entry records a measurement.

## Background

**0bcd02d** is the first commit that takes a signed payment to a durable answer on a real sharded cluster and
runs `bench`. Later versions are measured against it.

```sh
tollgate bench --workload retail --nodes 6 --coins 20000000 --rate 50000 --seconds 30
```

**These figures are from a machine that was far too busy.** It has 32 cores (Xeon, Emerald Rapids, with IFMA), but
builds, simulations and fault tests kept its load average between 65 and 200, and the six nodes together got about
three cores. The figures say that the commit works and what it costs, and not how fast it can go. Measure it again
beside any version that you compare with it.

| window | accepted/s of 50,000 | p50 | p99 | CPU a payment | memory a coin | import | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 30 s | 40,164 | 2.0 s | 17.8 s | 70 µs | 172 B | 93 s | 0 |
| 15 s | 32,887 | 4.9 s | never | 92 µs | 169 B | 206 s | 0 |
| 20 s | 31,346 | 6.7 s | never | 98 µs | 169 B | 198 s | 0 |

The reference check took 54 µs in the first run. "Never" means that over 1% of the payments counted as unanswered:
the starved generator was seconds behind, and at this commit gave up on them 2 s after the window. Every audit passed.

The last two runs went on with `--capacity`, and found 1,415 and 1,513 a second. That is the capacity of a machine
with five runnable threads to a core, where even 800 a second has a p99 of 60 to 80 ms.
