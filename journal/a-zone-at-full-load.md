# Losing a zone at 500,000 a second

- **Decision:** None yet. This records a miss, and what we know of its cause.
- **Status:** Open.
- **Key figure:** After a zone of 21 machines was killed for 12 s, the slowest payment took 54 s, against an aim of 3 s. No answer was wrong.
- **What lost:** Nothing has been tried against it.

## The run

63 two-core machines with 200 million coins, at 930f6b6 with lanes at ordinary priority. One of the nine load machines missed its start, so **the load was 444,000 a second** and not 500,000.
Five machines had their power cut in turn, for 6 s each. Then every process of one zone was killed, and started again 12 s later. [The raw result](../results/machines/63-power-cuts.json) has every second.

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

## What we suspect

None of these is proved.

1. **Work is thrown away late.** A payment that is refused at a busy shard has already had its signatures checked and its other inputs claimed, and since [Offers](offers.md) it must also be aborted before those are released. In
   [an earlier collapse](fewer-turns.md#real-time-priority-won-every-probe-and-was-a-mistake), four nodes that we sampled had each given up on 90,000 to 175,000 requests only at their deadline of 3 s.
2. **Retries gather on the shards that are already behind.** A client's budget allows them a fifth of its traffic, whichever shards they need.
3. **With a zone gone, every commit needs both survivors,** so each slow machine holds up its whole team. At least one machine was losing over a core to its host throughout.
4. **The return costs more than the absence.** Accepted payments fell furthest just as the zone's nodes began to catch up. Clients also sent 2.3 million requests to nodes that were still starting.

`retry-storm` passes on one machine, where all nodes are equally fast. It needs a case with many shards of which a few are slow.
