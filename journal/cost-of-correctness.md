# What the fixes since f27bd9e cost

- **Decision:** We keep every fix, whatever it costs in speed, and record the cost here and in [each bug's entry](outcomes.md).
- **Status:** Measured at 2639f35. Later fixes have not been measured, and neither has the time to recover from a lost node.
- **Key figure:** A payment takes 9 to 13% more CPU. At 200,000 a second on one machine, p99 has doubled, from 67 to 138 ms.
- **What lost:** Speed, to [a second copy of each write](bug-unseen-end-of-log.md), [keyed checksums](bug-poisoned-torn-write.md), [a second store](bug-one-store.md) and [marks](bug-old-majority.md). We did not measure them apart.

Six nodes and the load shared one 32-core EPYC that ran nothing else. These are three alternating runs of
`tollgate bench --nodes 6 --coins 10000000 --rate RATE --seconds 20`. Every run accepted its full rate, to within 0.1%, with no wrong answer.

| | f27bd9e | 2639f35 |
| --- | --- | --- |
| 50,000 a second: p50 in ms | 18, 18, 18 | 20, 20, 22 |
| p99 in ms | 37, 31, 31 | 35, 39, 40 |
| CPU a payment in µs | 152, 145, 142 | 162, 164, 169 |
| `disk_bytes_per_payment` | 2,370, 2,488, 2,470 | 2,475, 2,470, 2,561 |
| 200,000 a second: p50 in ms | 36, 36, 36 | 55, 45, 50 |
| p99 in ms | 110, 64, 67 | 227, 138, 135 |
| CPU a payment in µs | 93, 92, 91 | 103, 98, 100 |
| `disk_bytes_per_payment` | 2,122, 2,114, 2,125 | 2,124, 2,116, 2,125 |

`disk_bytes_per_payment` counts neither the copies of the log's writes nor the archive. Each of those doubles what it copies, but we have not measured the sum.

The host was busier during the first and third runs of 2639f35, so the second is the fairest. So 200,000 a second no longer holds within 100 ms on this machine.

## Under overload

In the independent checker's schedule `overload`, six nodes share one core, and clients resend without a budget. In one run of each version, 5bd5ce6 had acked
95,000 payments after 75 s, and f27bd9e 153,000. Its backlog was gone about a minute later than f27bd9e's, which was past the checker's limit for recovery. No answer was
wrong, and every request was answered in the end. A run of 79912c2, on a core that also served the disk's interrupts, was worse: a claim lasted 18.4 s. [The checker's entry](independent-checks.md) has both.

Further runs showed that f27bd9e fails in the same way, in one run of three. [We found three causes, and fixed one](bug-stale-copies-pile-up.md).
