# What the fixes since f27bd9e cost

- **Decision:** We keep every fix, whatever it costs in speed, and record the cost here and in [each bug's entry](outcomes.md).
- **Status:** Measured at 2639f35, and with held answers at 47d97ed4. The time to recover from a lost node has not been measured, and neither has the speed while one is down.
- **Key figure:** A payment takes 10 to 18% more CPU. At 200,000 a second on one machine, p99 has risen from 71 to 172 ms.
- **What lost:** Speed, to [a second copy of each write](bug-unseen-end-of-log.md), [keyed checksums](bug-poisoned-torn-write.md), [a second store](bug-one-store.md), [marks](bug-old-majority.md) and [held answers](held-answers.md#the-price), which also cost availability. We did not measure them apart.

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

## With held answers

These are three more alternating runs of the same commands, with every node up. Every run accepted its full rate, to within 0.2%, with no wrong answer.

| | f27bd9e | 47d97ed4 |
| --- | --- | --- |
| 50,000 a second: p50 in ms | 20, 18, 18 | 25, 22, 24 |
| p99 in ms | 38, 29, 30 | 49, 44, 46 |
| CPU a payment in µs | 160, 139, 139 | 175, 161, 164 |
| bytes of disk a payment | 2,503, 2,457, 2,475 | 4,282, 4,395, 4,369 |
| 200,000 a second: p50 in ms | 41, 33, 35 | 60, 57, 55 |
| p99 in ms | 144, 57, 71 | 245, 122, 172 |
| CPU a payment in µs | 97, 87, 90 | 101, 99, 96 |
| bytes of disk a payment | 2,125, 2,126, 2,139 | 3,368, 3,436, 3,417 |

The host was busiest during the first pair. The bytes of disk are 60 to 75% higher than at 2639f35, and we have not traced how much of that is newly written and how much newly counted.

## Under overload

In the independent checker's schedule `overload`, six nodes share one core, and clients resend without a budget. In one run of each version, 5bd5ce6 had acked
95,000 payments after 75 s, and f27bd9e 153,000. Its backlog was gone about a minute later than f27bd9e's, which was past the checker's limit for recovery. No answer was
wrong, and every request was answered in the end. A run of 79912c2, on a core that also served the disk's interrupts, was worse: a claim lasted 18.4 s. [The checker's entry](independent-checks.md) has both.

Further runs showed that f27bd9e fails in the same way, in one run of three. [We found three causes, and fixed one](bug-stale-copies-pile-up.md).
