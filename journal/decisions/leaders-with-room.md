# Busy clients use a leader that has room, and leave a team that has none

Subject: Overload and slow machines

- **Decision:** A routing client takes any member of a team as its door. A leader keeps its high price, and is a last resort when its lane is nearly full. A leader whose lane is far fuller than most counts as starved.
- **Status:** In use. Shards still [stay on a starved team](../open-bugs/shards-stay-on-a-starved-team.md).
- **Key figure:** Overloaded with signatures, nine nodes of one core use 7.4 cores, where they used 6.7. deabbc1e uses 8.1.
- **What lost:** Pricing a leader like a follower, which a model had favoured. Also deleting the pause between responses.

## The problem

With two signers to a payment and one forgery in ten, nine nodes with `cores=2` accepted 101,000 to 117,000 a second of 120,000. deabbc1e had accepted all.
Each thread's CPU time showed why: followers spent two thirds of a core on signatures, and leaders none at all. We had blamed the leader's price. But the load came from routing clients, and those never opened a link to a leader.

## How we measured

The local figures are probes of 3 to 9 s, with files in memory. Nine nodes with `cores=2` were each held to one core of an EPYC with IFMA, and the generator's threads were spread over the same nine.
The machine had other work, and **the cost of one build's payment varied from 81 to 124 µs within an hour.** So go by the shares of work, and not by small differences in the rate.

## Signatures

| the leader's rule, with leaders as doors | a leader's signatures, % of a core, beside full followers |
| --- | --- |
| none: only followers are doors | 0 |
| as it was: a last resort with 3 ms of queue | 0 to 3 |
| a last resort with 15 ms of queue | 0 to 3 |
| a follower's price, and a last resort at two thirds of the lane | 5 to 29, or 1 to 11 once the lane waited for its core |
| a quarter of that price | 17 to 44 |
| **the old price, and a last resort at three quarters of the lane** | 26 to 28, and 4 to 28 at a higher load |

A client whose other windows are full gives a leader a thousand requests at once. We infer that this queue then drove all clients off for half a second, over and over.
The rule was made for a follower that has just been elected, so it now holds only for a leader's first 3 s.

| offered a second | deabbc1e | before (f2806541) | after |
| --- | --- | --- | --- |
| 74,000: p99, ms | 86 | 159 | 109 |
| 72,000, on a slower host: accepted | 62,400 | 62,900 | 70,600 |
| 94,000, two turns: accepted | 67,000, 84,100 | 58,900, **77,900** | 69,600, **65,400** |
| the servers' cores in those turns | 8.0, 8.2 | 6.6, 6.8 | 7.4, 7.4 |

The better run of "before" met a quicker host: a payment cost it 87 µs, against 107 to 113 in the runs of "after". **A leader still takes clients only once its followers have a queue,** so deabbc1e can have the better p99 just below capacity.

## Small clients should stay off the leaders

These are `gateways` at 250,000 a second on 63 machines with a zone down. The rules took turns in one cluster, four times each for 8 s, and the first 3 s of each turn were left out.

| the leader's rule | p50 / p99, ms | over 100 ms | the median leader's payments a second |
| --- | --- | --- | --- |
| **as it was** | 60.9 / 111.6 | 2.6% | 1,815 |
| a follower's price, and a last resort at two thirds of the lane | 61.7 / 117.2 | 4.0% | 2,052 |
| every node states one wait for its lane, and not four | 62.5 / 128.0 | 4.9% | 2,425 |
| that, with the last resort at 55% | 62.2 / 114.7 | 3.4% | 2,067 |
| that, with the last resort at 3 ms of queue too | 62.0 / 122.9 | 3.6% | 1,822 |
| that, with no pause and no budget for responses | 61.7 / 118.8 | 4.1% | 1,957 |

The model had promised 4 ms at the median. We infer that a small client makes a leader read and answer packet by packet, which delays everybody's commits. Without the pause, nodes sent more packets for no clear gain, so it stays.

## Overload, and a zone's death

**The first version lost a third of the goodput,** with 128,000 a second against 191,000, and a sixth in a second pair. A last resort got whatever no other link had room for, which in an overload is plenty. Leaders were then full while some followers idled.
A routing client now waits for room, as long as any responsive link is not a last resort.

| `retail` | before | after |
| --- | --- | --- |
| offered 240,000, two turns: accepted | 165,500, 165,300 | 165,100, 185,000 |
| offered 300,000: accepted | 154,300 | 153,500 |
| a zone is killed at 85,000, two turns: the worst second's p99, ms | 334, 297 | 268, 309 |
| 18 nodes on the nine cores at 60,000, two turns: p50 / p99, ms | 22 / 35, 23 / 46 | 20 / 39, 18 / 33 |

## A team that cannot keep up

We killed a zone, and took processor time from both remaining nodes of one team, by `SIGSTOP` or with a real-time loop on their cores. Payments had one input, so ideally only that team's share of them is late.

| 7648fcd8 | the team's share | payments over 500 ms | the team's part of all signatures |
| --- | --- | --- | --- |
| 9 teams; nearly stopped for 19 s, with a backlog of 16 s | 11.1% | 11.5% at most, but 12.7% in the first second | 0.0% |
| 18 teams on a grid; nearly stopped for 7 s | 5.6% | 6.3% at most | too little to measure |
| 9 teams; 85% of their cores taken | 11.1% | none | 0.1 to 0.2% |
| 3 teams, routing clients; 65% taken | 33% | up to 9% | **5.8%** |

So [the earlier rules](stolen-time.md) already confine the delay, once the leader counts as starved. But only its wait for a processor made it so, and only among more than eight teams. Otherwise its follower kept clients, whose payments all pass through the full lane.
A leader now also counts as starved if the wait for its lane is over twice that of most other leaders, and 4 ms more. That covers a hot shard too, and a cluster that is full throughout moves nothing.

| 3 teams, 65% taken, 90,000 a second, two turns | without that rule | with it |
| --- | --- | --- |
| the team's part of all signatures | 6.1%, 2.8% | 0.0%, 0.0% |
| p50, ms | 32, 44 | 25, 30 |
| p99, ms | 264, 444 | **375**, 442 |

On both sides, every node stated one wait for its lane, and a leader no more than that. **It gains nothing in p99,** which belongs to the team's own shards.

## Other workloads

These are single runs near the capacity of the nine cores. Cells give p50 / p99 in ms, or the rate where a build fell behind. The last three used today's generator against both builds, with TLS, and no node was held to a core.

| offered a second | deabbc1e | before | after |
| --- | --- | --- | --- |
| `retail`, 120,000 | accepts 101,000 | 57 / 161 | **accepts 112,000,** at 110 / 434 |
| the same, two later turns | | 49 / 218, 41 / 170 | 38 / 264, 42 / 154 |
| `steady`, 120,000 | accepts 114,000, at 70 µs a payment | | **accepts 111,000,** at 69 µs |
| `pairs`, 75,000 | 54 / 112 | 39 / 88 | 39 / 97 |
| `gateways`, 45,000 | 49 / 101 | 40 / 92 | 36 / 82 |
| twelve inputs and outputs, 22,000 | 40 / 64 | 36 / 65 | 31 / 63 |
| the same, 32,000 | 99 / 442 | 360 / 1,171 | 53 / 131 |
| `retail` with half resent, 5% rivals and a status each, 90,000 | accepts 71,000 | 185 / 406 | 201 / 512 |
| `payday`, 50,000 | 189 / 819 | | 27 / 73 |
| `ticket-sale`, 55,000, where the generator lagged by up to 0.7 s beside deabbc1e | 436 / 1,712 | | 46 / 227 |
| `after-outage`, 20,000, where the generator lagged by up to a second | 354 / 1,786 | | 114 / 991 |

In the first row leaders checked no signature under either rule, and a payment cost 63 µs before and 67 after. The later turns did not repeat that difference.

## Wrong guesses

- **That the price kept clients off the leaders.** Changing it alone moved no payment of a routing client.
- **That a long backlog at one team delays the others.** A first run had 21% late, with a share of 11%. Its generator had run out of coins, and waited for parents on the slow shards.
