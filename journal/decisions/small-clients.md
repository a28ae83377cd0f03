# Small clients: shares, prices and fewer packets

- **Decision:** A small client keeps to one link, and moves its traffic by small steps to where nodes state the least delay. A node with many streams answers the small ones every other beat, and asks them to send no more often.
- **Status:** In use.
- **Key figure:** In a model of the target with all zones up, the entry node added 25 ms to the p99, where it had added seconds.
- **What lost:** Taking the quickest link, a leader as a last resort, idle time as a price, routing for small clients, and sending a late payment twice.

## The problem

With a zone down, `gateways` gives each team's one follower 14 clients and 13,900 payments a second. On 63 machines at that load, followers took from 2,000 to 18,000 a second, and starved leaders still took 2,600.
A follower sent 2,000 to 4,000 packets a second to clients, and its API took 0.27 of a core. We found four causes by reading.

- A client with over 64 requests open took its three links in turn. So it was answered in three packets a beat, and kept a fifth of its traffic on a starved node.
- It learned of an idle link only by sending payments there, which it did every two seconds however slow the node was.
- With a zone down, half of the live nodes lead. A quarter of the clients drew no good follower, and replaced one link in ten seconds.
- A crowded leader stated half a second whatever its load, so clients could not tell one with room from one without.

## The model

We tried the rules in a fluid model of 500 clients and 36 teams, in steps of 1 ms. A quarter of the followers are stalled for 25 to 55% of the time, a payment costs 32 µs, a batch 100 and a write 130.
It has no refusals and no ledger, so an overloaded node's queue grows without end, which is unfair to the old rules. **It ranks rules, and predicts nothing.** Cells give the p90 / p99 in ms that the entry node adds, as the mean of four seeds at 380,000 a second.

| | a zone down | all up | a follower's writes, a zone down |
| --- | --- | --- | --- |
| the old rules | 2,892 / over 5,000 | 14 / 3,837 | 2,345 |
| the quickest link, with a random margin and fresh prices | 123 / 3,916 | 7 / 33 | 2,455 |
| shares, with no limit on a step | 210 / 956 | 6 / 26 | 1,728 |
| **shares, with steps of a fifth at most** | 85 / 390 | 6 / 26 | 1,563 |
| that, with a leader as a last resort | 872 / over 5,000 | 6 / 28 | 1,850 |
| with no idle time in the price | 85 / 368 | 6 / 28 | 1,543 |
| with the queue left out of the price, or counted once and not four times | 201 / 1,757; **42 / 130** | 7 / 33; 6 / 27 | 1,539; 1,414 |
| with a memory of the queue of 240 ms, or 40, and not 100 | 355 / 1,966; 42 / 148 | 6 / 26; 6 / 29 | 1,688; 1,467 |
| passing over a link that is 40 ms late | 38 / 122 | 6 / 22 | 1,605 |
| **small streams every other beat, both ways** | 22 / 66 | 14 / 28 | 894 |
| or every third | 26 / 54 | 21 / 35 | 724 |

The rows after the fourth each change one thing in it. In a nearby setting, never replacing a link took the p99 with all zones up from 27 to 92.

**We had guessed that fresh prices would be enough.** With them alone, the 42 clients that have a link to a quick node all move there at once, which is three times its load.

## In detail

- **What a node states** is its [slowness](slowness.md), four waits for its lane, and a quarter of the last 100 ms' wait in its admission queue. A leader whose lane is crowded states eight waits and 3 ms more. A starved node still states half a second.
- **A link's latency** is what the client has measured, plus four times what the node states. Both are forgotten over two seconds. Every 250 ms and 64 calls, the client asks each link that has been silent for 125 ms. A node that has answered such a question before is charged for any delay over 100 ms.
- **A client is light** if it does not route, and makes under 9,000 calls a second. It sends runs of 128 calls to its links by their shares. Every 250 ms each link gives the quickest a share of d / (200 ms + 4d), where d is their difference, and gives the largest 0.04. So a link must be 10 ms quicker to gain.
- A link is passed over at once if it is full, has refused with `elsewhere`, or has been silent for 40 ms with an answer that is 40 ms overdue.
- **A link is poor** if what it states adds 25 ms. If all are, the client replaces the one with the least share after 512 calls, and then after twice as many each time, up to 16,384. It also replaces a poor one every 10 s. The new one is of the same zone, and stays.
- **Any other client relieves a link** that states 5 ms more delay than its best, or 15 ms more than its median if it routes. The share of requests that then go elsewhere moves by the same steps.
- **The pace** goes by the streams that have answers in a beat, as a mean over 16. It is once a beat from 3.5, and every other beat from 8.5. `gather_us` is then 9 or 18 ms.

## Weighed, and not built

| option | why not |
| --- | --- |
| Routing among a small client's three links | It would spare 44% of the Commits one relay of three, for three times the packets. |
| Sending a late payment to a second node | A stall lasts tens of ms, and a second attempt takes 70. With all zones up, the slowest 1% spent under a quarter of their time before the validator. |
| Sending in step with the node's beat | It would save about 3 ms, less the margin for a noisy host. |
| Cheaper status queries at the leader | Reading statuses was under 0.01 of a core in four machines' profiles together. |

## Signatures did not get cheaper

We aimed at half, and found little. On one Zen 5 with cold caches, a signature takes 8.5 µs in a batch of 8, 6.3 in 16, 5.2 in 32 and 4.7 in 63. One forgery in 1,000 adds 0.6 to 1. Compiling the library as one unit changed nothing.
The same square roots take 2.5 times as long on the two-core machines, which explains 15 of their 21 µs a signature. Most of the rest is in reading and copying the library's tables, at 10 kB a signature. Only other arithmetic would change either.

The API's profile is flat, at about 40 µs for a message. So we cut the messages.
