# Small clients: shares, prices and fewer packets

Subject: Overload and slow machines

- **Decision:** A small client keeps to one link, and moves its traffic by small steps to where nodes state the least delay. A node that has a queue pauses between its writes, and asks clients to do the same.
- **Status:** In use.
- **Key figure:** On 63 machines, the 13 followers that lost over half a core to their hosts took 5% of `gateways`, and eleven of them under 500 payments a second each. **The p99 of 100 ms is still missed.**
- **What lost:** A fixed pace for responses, taking the quickest link, a leader as a last resort, idle time as a price, routing for small clients, and sending a late payment twice.

## The problem

With a zone down, `gateways` gives each team's one follower 14 clients and 13,900 payments a second. On 63 machines at that load, followers took from 2,000 to 18,000 a second, and starved leaders still took 2,600.
A follower sent 2,000 to 4,000 packets a second to clients, and its API took 0.27 of a core. We found four causes by reading.

- A client with over 64 requests open took its three links in turn. So it was answered in three packets a beat, and kept a fifth of its traffic on a starved node.
- It learned of an idle link only by sending payments there, which it did every two seconds however slow the node was.
- With a zone down, half of the live nodes lead. A quarter of the clients drew no good follower, and replaced one link in ten seconds.
- A crowded leader stated half a second whatever its load, so clients could not tell one with room from one without.

## The model

We tried the rules in a fluid model of 500 clients and 36 teams, in steps of 1 ms (273b93bd). A quarter of the followers are stalled for 25 to 55% of the time, a payment costs 32 µs, a batch 100 and a write 130.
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
| small streams every other beat, both ways | 22 / 66 | 14 / 28 | 894 |
| or every third | 26 / 54 | 21 / 35 | 724 |

The rows after the fourth each change one thing in it. In a nearby setting, never replacing a link took the p99 with all zones up from 27 to 92.

**We had guessed that fresh prices would be enough.** With them alone, the 42 clients that have a link to a quick node all move there at once, which is three times its load.

## On 63 machines

Each row is one run of 12 s of `gateways` at 250,000 a second, which gives each machine its share of the target's payments, and twice its share of the clients. The hosts' noise changed between runs, and the first row is from other hosts.

| | p50 / p99, ms | client and API, ms | the median follower: cores; writes to clients | its host took |
| --- | --- | --- | --- | --- |
| before | 86 / 184 | 18.6 | 0.98; 1,470 | 0.32 |
| shares, and responses at once (b54e2a46, `TG_PACE=0`) | 76 / 180 | 16.1 | 0.95; 1,120 | 0.22 |
| shares, and small streams every other beat (b54e2a46) | 93 / 252 | 26.3 | 0.79; 870 | 0.13 |

- **The model's best row lost.** It has no term for the time that a node with cores to spare would have saved. So the pause now follows the queue.
- Starved followers were left nearly alone. But leaders still took 13% of the payments. We suspect that a run of 12 s is too short for the lightest clients to replace their links, and so made that quicker.
- Four followers that stated under 3.5 ms of slowness took under 800 payments a second, beside others with 14,000. We infer that they had called themselves starved, which a follower no longer tells clients.
- With a zone killed, the paced build accepted everything, and from five seconds on each second's p99 was 241 to 430 ms. The old rules had given 365 to 6,783 on one set of hosts, and 135 to 549 on this one. **So no gain in p99 is shown.** The rest of the tail is in teams whose own nodes are starved.

The finished rules ran with other changes, so these runs show no gain of theirs alone. With every zone up, two builds had 62 / 136 and 71 / 153 ms. With a zone killed, the first had 104 / 537, and refused 437 requests.

## On one machine

These are three turns on a quiet 32-core EPYC, with files in memory and windows of 6 s. The builds differ by other changes too.

| | ea862ac3: p50; p99; µs a payment | 19cf4ec4 |
| --- | --- | --- |
| `gateways`, nine nodes with `cores=2`, 50,000 a second | 29, 28, 28; 44, 42, 42; 158, 152, 140 | 28, 27, 27; 43, 42, 42; **164, 159, 161** |
| `retail`, six nodes, 150,000 a second | 27, 19, 18; 59, 41, 40; 105, 95, 89 | 23, 20, 22; 48, 44, 48; **110, 103, 100** |

The later build took 4 to 15% more CPU in every turn, and we have not found which change did that. With no slow node and no queue, these rules have nothing to gain, and asking idle links costs an estimated 3 µs of `gateways`.

## In detail

- **What a node states** is its [slowness](slowness.md), four waits for its lane, and a quarter of the last 100 ms' wait in its admission queue. A leader whose lane is crowded states eight waits and 3 ms more. A starved node states half a second, unless it is a team's follower. So does a leader whose lane is [nearly full](leaders-with-room.md), or whose queue is over 3 ms in its first 3 s. The latter is for a follower that has just been elected: on real machines, the first seconds after a zone's death looked worse while its clients left it by steps.
- **A link's latency** is what the client has measured, plus four times what the node states. Both are forgotten over two seconds. Every 250 ms and 64 calls, the client asks each link that has been silent for 125 ms. A node that has answered such a question before is charged for any delay over 100 ms.
- **A client is light** if it does not route, and makes under 9,000 calls a second. It sends runs of 128 calls to its links by their shares. Every 250 ms each link gives the quickest a share of d / (200 ms + 4d), where d is their difference, and gives the largest 0.04. So a link must be 10 ms quicker to gain.
- A node also states [its stolen time](stolen-time.md#in-detail), and a client leaves a far slower one without steps.
- A link is passed over at once if it is full, has refused with `elsewhere`, or has been silent for 40 ms with an answer that is 40 ms overdue.
- **A link is poor** if what it states adds 25 ms. If all are, the client replaces the one with the least share after 256 calls, and then after half as many again each time, up to 16,384. It also replaces a poor one every 10 s. The new one is of the same zone, and stays.
- **Any other client relieves a link** that states 5 ms more delay than its best, or 15 ms more than its median if it routes. The share of requests that then go elsewhere moves by the same steps.
- **The pause** is three times what the recent wait in the admission queue is over 2 ms, but at most 1 ms for each stream in the last write, and 20 ms. The node leaves that long between its writes, and states it as `gather_us`. A client that routes goes by the median of its links.
- Teams that link directly are given to clients as one row, so that none routes by columns that mean nothing.

## Weighed, and not built

| option | why not |
| --- | --- |
| Routing among a small client's three links | It would spare 44% of the Commits one relay of three, for three times the packets. |
| Sending a late payment to a second node | A stall lasts tens of ms, and a second attempt takes 70. With all zones up, the slowest 1% spent under a quarter of their time before the validator. |
| Sending in step with the node's beat | It would save about 3 ms, less the margin for a noisy host. |
| Cheaper status queries at the leader | Looking them up took under 0.01 of a core in four machines' profiles together. We did not count their share of the messages. |

## Signatures did not get cheaper

We aimed at half, and found little. On one Zen 5 with cold caches, a signature takes 8.5 µs in a batch of 8, 6.3 in 16, 5.2 in 32 and 4.7 in 63. One forgery in 1,000 adds 0.6 to 1. Compiling the library as one unit changed nothing.
The same square roots take 2.5 times as long on the two-core machines, which explains 15 of their 21 µs a signature. Most of the rest is in reading and copying the library's tables, at 10 kB a signature. Only other arithmetic would change either.

The API's profile is flat, at about 40 µs for a message. So we cut the messages.
