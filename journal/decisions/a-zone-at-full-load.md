# Losing a zone at 500,000 a second

Subject: Overload and slow machines

- **Decision:** A validator keeps its limit on a congested shard for as long as the limit is used up. Payments that the limit would refuse are turned away before their signatures are checked.
- **Status:** In use since f6d8d64 and 3ab31aa.
- **Key figure:** With a zone gone and two very slow survivors among 27 nodes, the median payment took 7 s before, and takes 0.1 to 0.7 s now. On 63 machines the slowest took 54 s, and now 6.2.
- **What lost:** Lifting the limit as soon as the shard is quick again.

## The run

63 two-core machines with 200 million coins, at 930f6b6 with lanes at ordinary priority. One of the nine load machines missed its start, so **the load was 444,000 a second** and not 500,000.
Five machines had their power cut in turn, for 6 s each. Then every process of one zone was killed, and started again 12 s later. [The raw result](../../results/machines/63-power-cuts.json) has every second.

| trial | slowest payment at the cut | on the return | ready after |
| --- | --- | --- | --- |
| 1 | 1.45 s | 0.5 s | 7.9 s |
| 2 | 1.25 s | 0.9 s | 6.8 s |
| 3 | 1.55 s | 0.6 s | 4.6 s |
| 4 | 1.22 s | 0.6 s | 4.4 s |
| 5 | 1.16 s | 0.7 s | 7.9 s |
| a zone | 54 s | the backlog had not cleared 33 s later, when the load ended | 4.8 to 12.1 s, and 53 s for one that needed a snapshot |

In the end 2.8 million payments had no answer, most likely because the generator holds back new payments once its backlog is full. An independent client ran beside the load, and [every promise held](independent-checks.md).

## What the zone's loss looked like

| seconds after the kill | accepted, of the load | the median survivor's lane, of a core | its whole machine, of two cores |
| --- | --- | --- | --- |
| before | 100% | 0.38 | 1.37 |
| 0 to 3 | 56 to 116% | 0.39 | 1.42 |
| 4 to 15 | 89%, falling to 61% | 0.44 to 0.52 | 1.47 to 1.55 |
| 16 to 18, as the zone came back | 17 to 36% | 0.47 | 1.35 |
| 19 to 44 | 69 to 118%, and mostly 80 to 95% | 0.52 to 0.55 | 1.51 |

The elections were over within a second or two. What follows them is an overload, and **the cluster does less in overload than it did before it.** With all 63 machines back, a lane worked 40% harder than usual for fewer
accepted payments. There were 9.3 million `overloaded` answers and 2.3 million of `no_majority`. The same shows without any fault: offered 750,000 a second, these machines accepted 631,000, where the first version
had carried 900,000 on others.

## Reproducing it on one machine

`retry-storm` had passed all along, because its nodes are equally fast. So we ran 27 nodes on one machine, each under a CPU quota of 0.62 cores, at 130,000 payments a second. Two had a quota of 0.115. While all zones were up
that did no harm, since the two handed over their leaderships and were not needed for a majority. We then killed a zone for 12 s. With a quota of 0.16 nothing collapsed, and with 0.115 it looked like the run above.

## The cause

A validator limited its calls to a shard once that had been slow for 600 ms, and lifted the limit after one quick period. But the limit itself makes the shard quick. So it was lifted just when clients held a large backlog for
exactly that shard, and it took another 600 ms to come back. Retries may be a fifth of a client's traffic, which is many times what a few shards of a large cluster can take. Each such opening therefore left seconds of work in the shard's queue.
That work passed its deadline, was sent again, and had to be aborted. The shard seemed dead, and the stuck payments filled the clients' windows, so payments that never touched it waited too.

Now the limit stays for a second after it was last used up. It still allows what the shard answered in the last 200 ms, so it grows severalfold in each period once the shard has recovered. The same holds for a shard that
was down, which used to get its whole backlog in the instant of its return. The spare calls that each validator may add now shrink as the cluster grows, since 63 validators with 32 each are a queue of their own.

| one run each, on a busy machine | accepted while the zone was away | median latency, at its worst | refusals at the deadline, a second | largest backlog | signature threads, of a core |
| --- | --- | --- | --- | --- | --- |
| 87c17fa | 50 to 92%, and 20% on its return | 8.8 s | 3,600 to 6,900 | 1,310,000 | 0.09 |
| f6d8d64: the limit stays | 86 to 111% | 0.28 s | 1 to 3 | 210,000 | 0.15 |
| 3ab31aa: and refusals come before signatures | 60 to 103% | 0.76 s | 88 to 2,050 | 490,000 | 0.11 |

The machine was slower in the last run (its lanes took 15% more before the fault), and the slow nodes' quota was the same, so only the last column compares the last two rows. The second change matters because a third to a half of
all requests are then refused retries, and each had cost a signature check.

The payments that need a slow shard still wait for as long as it is short of capacity. No rule of admission can change that.

## A limit that never ended

A review found that the lingering limit could stay on a healthy shard for ever. It followed the last period's replies, and those are few when little is asked. So after one outage, a client that sent 200 payments
every half second used it up each time, and 84% of them were refused. Payments that count against the limit and never reach the shard did the same, so their sender could shut out other clients of that node.

In a period with no slow write and no silence, the limit now keeps its value, and rises to what was admitted and is no longer owed. Two unit tests of the shard client failed before and pass now.
A period with even one slow write is treated as before. The figures above were taken before this change.

## Two more faults in the cure

A review found that the new limit could stay on a healthy shard for ever. It followed the shard's replies down when little was sent, and the next burst then used it up. So in a period with no slow write it now only grows (6391d46).

One later run fell to 37% again. In it the slow shards had lost their leaders, so every node answered `no_majority`, and each such answer made a client set another endpoint aside. We think that the clients did little but connect: the public
port's threads were the only ones that were busier. A client now replaces at most two endpoints a second for that reason (ba86528). The next run accepted 85 to 108%, but no shard lost its leader in it, so it does not prove that fix.

The scenario `slow-survivor` keeps this case in the tests. At the rates that a test can afford it does not collapse, but it tells the two rules apart by the refusals at the deadline: 5 to 13% of payments before, and 0 to 4% after.

## On 63 machines again

At a8982bb and the full 500,000 a second, the zone was again killed for 12 s. The hosts were quieter this time, and no machine was losing a whole core, so not all of the gain is the fix's.

| seconds after the kill | 0 | 1 | 2 | 4 | 6 | 8 | 11 | 16, as the zone returns | 21 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| accepted, % of the load | 55 | 126 | 104 | 100 | 101 | 100 | 102 | 96 | 100 |
| p99, ms | 1,490 | 1,155 | 1,204 | 856 | 489 | 239 | 174 | 296 | 115 |
| the slowest payment, s | 5.3 | 6.1 | 6.2 | 3.4 | 2.1 | 0.8 | 0.6 | 1.1 | 0.4 |

Every payment was answered. The slowest still misses the aim of 3 s: two zones have little to spare, so the backlog of the first second takes eight to clear, and what was refused first goes last. On 98 machines,
1.2 million a second offered gave 973,000 accepted, against 994,000 when a million was offered.

## Wrong guesses

- **That the return cost more than the absence because the zone's nodes had to catch up.** It was the clients, which sent their whole backlog through nodes that were still starting. That is in [the entry on coming back](coming-back.md).
- **That a team's leaderships piled up on one survivor and overloaded it.** They did pile up, but nodes that led three shards were no busier than those that led none.
- **That the clients' budget for retries was too generous.** It needed no change once the shard was protected and a refusal was cheap.
- **That Aborts and other late work were the root.** They were a consequence of the queue.
