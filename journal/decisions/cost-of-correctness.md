# What the fixes since f27bd9e cost

Subject: Speed

- **Decision:** We keep every fix, whatever it costs in speed, and record the cost here and in [each bug's entry](../retired/outcomes.md).
- **Status:** Measured at 2639f35, with held answers at 47d97ed4, [with marks first](#with-marks-first) at 72a76822, and [before the release](#before-the-release) at e45748fe.
- **Key figure:** At 50,000 a second on one machine, p99 has risen from 30 to 168 ms, and a payment takes 68% more CPU. That machine barely keeps up with 200,000 a second, and p99 there has risen from 74 to 684 ms.
- **What lost:** Speed, to [a second copy of each write](../fixed-bugs/unseen-end-of-log.md), [keyed checksums](../fixed-bugs/poisoned-torn-write.md), [a second store](../fixed-bugs/one-store.md), [marks](../fixed-bugs/old-majority.md), [held answers](held-answers.md#the-price) and [marks first](../fixed-bugs/shortcut-forgotten.md). The last three also cost availability. We did not measure them apart.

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

## With marks first

Now [every answer waits for a round in the archive](../fixed-bugs/answers-wait-for-the-archive.md). These are three more alternating runs, with both stores on the machine's own disk. No run had a wrong answer or left a payment unanswered.

| | f27bd9e | 72a76822 |
| --- | --- | --- |
| 50,000 a second: p50 in ms | 19, 19, 18 | 61, 61, 64 |
| p99 in ms | 39, 34, 34 | 188, 250, 201 |
| CPU a payment in µs | 152, 149, 142 | 247, 236, 245 |
| bytes of disk a payment | 2,466, 2,606, 2,477 | 4,371, 4,327, 4,315 |
| 200,000 a second: accepted a second | 200,046, 200,014, 199,976 | 146,965, 188,425, 180,976 |
| p50 in ms | 38, 56, 39 | 3,310, 426, 1,319 |
| p99 in ms | 137, 510, 116 | 14,746, 2,277, 4,063 |
| CPU a payment in µs | 92, 92, 90 | 122, 107, 107 |
| bytes of disk a payment | 2,116, 2,105, 2,121 | 3,353, 3,222, 3,236 |
| 50,000 a second, and a node is killed: the slowest payment in ms | 766, 848, 811 | 1,004, 872, 918 |
| p99 in ms | 67, 95, 100 | 266, 340, 205 |

At 200,000 a second the cluster is now overloaded, so those latencies measure a growing queue. The host was busiest during the first run of 72a76822.

The last two rows use 3 million coins, and one of the six nodes gets `SIGKILL` about 8 s after the load begins. The slowest payment is our measure of the time to recover. Both versions kept their rate.
With a node missing, the benchmark of either version ends with an error and no passed audit, so those runs check only the answers.

## Before the release

These are three more alternating runs with every node up. No run had a wrong answer or left a payment unanswered. We did not measure the time to recover again.

| | f27bd9e | e45748fe |
| --- | --- | --- |
| 50,000 a second: p50 in ms | 19, 18, 18 | 54, 59, 53 |
| p99 in ms | 36, 30, 30 | 168, 207, 143 |
| CPU a payment in µs | 151, 142, 143 | 240, 246, 239 |
| bytes of disk a payment | 2,475, 2,584, 2,512 | 4,298, 4,447, 4,327 |
| 200,000 a second: accepted a second | 199,999, 199,943, 199,942 | 190,331, 202,567, 200,216 |
| p50 in ms | 37, 35, 36 | 305, 167, 148 |
| p99 in ms | 93, 68, 74 | 4,456, 684, 631 |
| CPU a payment in µs | 94, 90, 91 | 112, 105, 105 |
| bytes of disk a payment | 2,146, 2,134, 2,124 | 3,228, 3,368, 3,359 |

f27bd9e was quicker in these runs too, so they do not show that anything has become faster since 72a76822.

## Under overload

In the independent checker's schedule `overload`, six nodes share one core, and clients resend without a budget. In one run of each version, 5bd5ce6 had acked
95,000 payments after 75 s, and f27bd9e 153,000. Its backlog was gone about a minute later than f27bd9e's, which was past the checker's limit for recovery. No answer was
wrong, and every request was answered in the end. A run of 79912c2, on a core that also served the disk's interrupts, was worse: a claim lasted 18.4 s. [The checker's entry](independent-checks.md) has both.

Further runs showed that f27bd9e fails in the same way, in one run of three. [Stale copies piled up](../open-bugs/stale-copies-pile-up.md), and [the public port's thread lost its turns at a lock](../fixed-bugs/starved-public-port.md). With both fixes, the cluster recovered in time in two runs of two.
