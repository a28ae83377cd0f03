# The tail and the hard cases on a quiet machine

Subject: Speed

- **Decision:** Nothing is changed for the tail at 150,000 a second, which follows the disk and the host.
- **Status:** A sweep chain made 30,000 to 36,000 links a second, where deabbc1e makes 49,000. That is [fixed](../fixed-bugs/quiet-claims-slow-a-chain.md), but not yet measured again on these machines.
- **Key figure:** At 150,000 a second, an undisturbed second has a p99 of about 44 ms, and deabbc1e's about 48.
- **What lost:** The guesses that checkpoints, splits or credit make that tail.

All runs were on virtual 32-core EPYCs without IFMA, built with `--release`. Files were in memory, except where the disk is named. No answer was wrong.

## The tail at 150,000 a second

Three runs of 3420fd27 had a p99 of 123, 73 and 119 ms, against deabbc1e's 80 to 88, which looked like a regression. So we recorded, for each second, p99, stolen time and the disk's mean time for a write.

| seconds | p99 of such a second, ms | deabbc1e's |
| --- | --- | --- |
| Nothing is stolen, and a write takes 0.1 to 0.2 ms | mostly 42 to 47 | mostly 46 to 52 |
| A write takes 0.5 to 4.5 ms | 53 to 279 | 57 to 508 |
| The host takes over ten cores | 145 to 893 | not met |

Every run on the disk met [slow spells](new-blocks.md), which lasted up to 16 s. Both builds write about 380 MB a second, and no more in a spell. So a run's p99 mostly says how deep its spells were.
In five pairs of turns on the disk, the new build had 92, 66, 77, 81 and 177 ms, and deabbc1e 133, 139, 78, 156 and 95. Only fewer new blocks, or stores on other disks, would help.

## CPU

- On six nodes, the API's threads take 8.8 µs a payment, where deabbc1e's take 5.2. That is about all of the difference between the two. The median payment spends 2 ms less at the client and the API, so we suspect that responses leave in more packets.
- On nine small nodes, ea862ac3 took 85.8 and 92.7 µs, and 3420fd27 93.2 and 93.5. Only the API's part clearly differs: 5.1 and 5.8, against 7.2 and 7.3. We did not find the commit, and changed nothing.
- Version 2 of payments, which brought assets, costs `retail` nothing that we can measure. In six turns on those nine nodes, 286eac44 took 90.6 to 94.2 µs and 7a74cfe6 91.4 to 97.9, with medians of 93.2 and 93.3. That leaves out the later commits for assets, and [freezes](freezes.md).

## The chain had become slower

Each row is one run of `sweep-chain --capacity 100000`, for 4 to 10 s.

| build | links offered a second | made | the others' p99, ms |
| --- | --- | --- | --- |
| deabbc1e | 50,000 | 49,457 | 47 |
| 93351852, in the next turn | 50,000 | **30,131** | 39 |
| 72c33f1a | 50,000 | 33,685 | 41 |
| the same, twice | 100,000 | 30,313 and 35,642 | 39 and 41 |
| the same with `cores=10` | 100,000 | 31,187 | 40 |

No lane was over 57% busy, and the shard's other payments had a p99 of about 30 ms. So the leader has room. We suspected that one thread checks all of a stream's signatures, or that the client's window stays at its least of 2,048.
The cause was in the validator: [quiet Claims held up the links' children](../fixed-bugs/quiet-claims-slow-a-chain.md). 564ac20b [still made 49,750](applying-in-batches.md#chains-and-storms), on another machine.

## The other cases

[The manual](../../docs/performance.md#one-machine) has their main figures. Each is one run.

- **Overload:** 18 nodes on eight cores carried 82,944 a second, and 96,000 to 97,000 at the next step of a fifth, which failed. Offered twice the first, they accepted 88,274. That is 91% of the most that they ever accepted. The others' p99 reached 2.2 s during a spike of three times the capacity.
- **`after-outage`,** on six nodes for 30 s, kept 25 cores busy. Its 2,000 tills had a p99 of 276 ms, and its forger 100.
- **`ticket-sale`** answered its storms within 83 ms, and its seller's chain of 5,000 a second had a p99 of 38. In **`payday`,** the sweeps had 40.
- **The Java SDK,** in three rounds of `Timing` on OpenJDK 17, took 63, 57 and 52 µs to sign, and submitted 55,000, 71,000 and 70,000 a second. Its 64 callers made 1,200 to 1,400 transfers a second, with a p50 of 39 ms and a p99 of 373, 87 and 159.
