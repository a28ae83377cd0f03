# Crowded lanes set the tail, and waiting for rounds does not

Subject: Speed

- **Decision:** A node measures how much of the time its lanes spend in turns. While that is high it sends fewer packets and entries, and clients and senders avoid it. Clients send fewer packets too.
- **Status:** In use. `lane_priority` has since [become the default](starved-survivors.md#the-priority).
- **Key figure:** On 63 small machines, eight changes each took 2 to 12 ms off a p99 of about 140.
- **What lost:** Everything that sends sooner, copies through both relays, and several marks under way.

## The problem

[63 two-core machines](sixty-three-machines.md) had a p99 of 136 ms against a target of 100. The median did not depend on the load, so we blamed the waits for rounds of packets.

A payment with one claim has these waits. The floor assumes idle machines, and the budget of 3,000 packets a second, at which a round of 15 packets lasts 5 ms.

| | times | floor, ms | measured, about |
| --- | --- | --- | --- |
| the client gathers, and the node gathers responses | 2 | 5 | 6 |
| signatures | 1 | 1 | 3 |
| half a round: the claim, its relay, its entry, the grant, its relay, the Commit's entry, the reply | 7 | 17 | 25 |
| a packet of the client or of a request travels | 7 | 7 | 14 |
| an entry reaches a follower, is synced and is acknowledged | 2 | 5 | 13 |
| a mark waits for the one before it | 2 | 0 | 0.3 |
| a mark reaches the witnesses, is synced and is answered | 2 | 5 | 9 |
| in all | | 40 | 70 |

The third and fourth rows are derived from the length of a round and from traces. The last three were timed at the leader. A sync takes only 0.6 ms on a node and 0.3 on a witness, so most of the excess is waiting for a core.

## How we measured

Two runs of one build differ by 30 ms on these hosts. So every process drew each setting afresh every 1.5 s, from a hash of the wall clock and the setting's name, under one continuous load.
We left out the first 250 ms of each slot, and fitted the slots' percentiles to the settings by robust regression, allowing for stolen time and the neighbouring slots. Each change then has about 100 slots with it and 100 without.

**So a figure is one change's gain in a typical second,** averaged over the other settings. It says nothing of rare stalls, and the gains need not add up. Cells have the change in ms, and ± is one standard error.

## The first run: sending sooner loses

fde3036a, on machines with IFMA, at 500,000 a second. `retail` had 218 slots and `gateways` 78.

| change | `retail` p50 ±0.5 | p99 ±3 | `gateways` p50 ±1 | p99 ±7 |
| --- | --- | --- | --- | --- |
| A round does not pay for its turn, and lasts 2.2 ms less | +3.8 | +14 | +3.2 | +14 |
| 4,500 packets a second | +2.8 | +11 | | |
| **2,000 packets a second** | −1.3 | −7 | −1.5 | −1 |
| Clients gather for 2 ms, not 4 | +2.8 | +7 | | |
| **Clients gather for 8 ms** | | | −5.4 | −6 |
| **A light client keeps to one endpoint** | | | −6.9 | −20 |
| Responses leave twice as often | −0.6 | +2 | | |
| Responses wait for up to 20 ms, not 10 | | | +1.8 | −5 |
| A commit draws the round forward | −0.9 | −2 | | |
| A follower starts its sync before it applies | +0.8 | +8 | | |
| Entries at least 7 ms apart | +0.1 | 0 | | |
| Fewer turns for other input between rounds | +0.2 | 0 | | |
| **A read waits for the next entry's mark** | −1.3 | −3 | | |
| A witness syncs at most every 1.2 ms | +1.7 | +1 | | |
| Reno in place of BBR | +1.0 | +3 | | |
| Short messages go through both relays | +1.1 | +7 | +3.9 | +21 |
| Several marks under way, with no rule of safety | −1.0 | −5 | +0.8 | −9 |

One percent of a core left idle was worth about 1.5 ms of p99, and more than the wait that bought it.

A median node's lane was in turns for 57% of the time. In the 2% of cases in which a leader's entries took over 30 ms, it was 89%. Such a spell lasted for ten seconds or more, and the node went on validating and relaying,
since its stated slowness rose by only a few milliseconds. The p99 followed the three fullest lanes (a correlation of 0.64) more than stolen time (0.39). Witnesses were not the cause.

## The second run: sparing the lanes

a3c44342, with 2,000 packets a second and reads that wait for a mark. These machines had no IFMA, so `retail` ran at 320,000 a second (196 slots) and `gateways` at 280,000 (63). They were as full as the first, and more even.

| change | `retail` p50 ±0.3 | p99 ±1.5 | `gateways` p50 ±1 | p99 ±4 |
| --- | --- | --- | --- | --- |
| **Lanes at a niceness of −15** | −3.3 | −12 | | |
| **Clients gather for 7 ms, not 4** | −2.5 | −9 | | |
| **Entries at least 6 ms apart,** so none between rounds | −2.3 | −6 | | |
| Clients are told of one wait for the lane | +0.2 | −1 | −0.8 | −2 |
| **They are told of four** | −0.4 | −4 | −1.0 | −4 |
| **Senders count that wait in choosing a relay** | −0.3 | −2 | −1.3 | −2 |
| Leaders count half of it in handing over (drawn only every 18 s, so less sure) | −0.3 | −3 | | |
| **A turn may stretch a round to 11 ms, not 8** (we kept 10) | −0.1 | −3 | −1.8 | −7 |
| A commit draws the round forward | −0.6 | −1 | | |
| Requests stay in their batches until the round | −0.1 | 0 | −0.3 | +2 |
| Threads part after a turn of 50 ms, not 10 | +0.4 | +1 | | |
| Both relays, unless one is slow | +0.4 | +2 | | |

The longer rounds and the single entry apply only while lanes work for over a third of the time, since [an idle cluster gains from the opposite](fewer-turns.md#a-second-entry-in-a-long-round). That threshold is reasoned and not tuned.

Two changes were not measured by themselves. A client that routes no longer replaces its slowest link, since the stand-in has another row and column. And a node stays on the grid while it relays for others:
one that clients avoided used to leave it, and then dialled dozens of links just when it was starved.

## All of them together

9ba4a3fd with `lane_priority = 15`, on other machines with IFMA, once each. Cells give the range of the four load machines. The earlier figures are from other hosts and lack other changes too, so they did not take turns.

| | p50, ms | p99 | p99 before |
| --- | --- | --- | --- |
| `retail` at 500,000 a second, for 150 s | 48 to 53 | 98 to 114 | 117 to 172 |
| `gateways` at 500,000, for 30 s | 64 to 68 | 119 to 124 | 231 to 262, just after an overload |
| `retail` at 750,000, for 15 s | 54 to 82 | 109 to 114, and 262 at a generator that fell behind | |
| a million offered | 162 to 225 | not held: 910,000 accepted | 890,000 accepted |

We have not timed the kept changes at a high load on one machine.

## A light load

659f8101 on a quiet 32-core EPYC, six nodes with `cores=5` at 5,000 a second, 114 slots. The median slot had 15/26 ms on 3.25 cores.

| change | p50 | p99 | cores |
| --- | --- | --- | --- |
| A round with entries costs 6 ms, not 4 | +3.1 | +4.8 | −0.66 |
| It costs 8 ms | +7.0 | +12.1 | −1.05 |
| No turns for other input between rounds | +2.7 | +2.7 | −0.27 |
| A commit draws the round forward | −0.6 | −1.1 | +0.07 |
| Responses leave twice as often | −0.6 | −0.7 | +0.04 |
| **A read waits for the next entry's mark** | −0.1 | −0.2 | −0.06 |
| A witness syncs at most every 1.2 ms | +0.2 | +0.2 | −0.10 |
| Signatures gather for 3 ms, not 1.5 | +0.1 | −0.2 | +0.01 |

Pacing only trades one for the other, at about 7 ms a core. So [the aim of 20 ms on three cores](fixed-costs.md) is still missed.

## Wrong guesses, and what we did not keep

- **That rounds lasted 5 ms and were the problem.** They lasted 7, and every way to shorten them lengthened the tail.
- **That the median does not depend on the load.** Under load, waiting for a core takes the place of waiting for a round.
- **That a copy through the second relay is free,** since its packet leaves anyway. It added about a fifth to a node's bytes, and this network's tunnel pays for each. 0de44cc6 has the design with its tests.
  It hides a dead relay at once, so it may suit a network on which bytes are cheap.
- **That an entry often waits for the mark before it.** The median leader's mean wait was 0.13 ms. Several marks under way would gain 5 ms at most, and only at crowded leaders. They break the rule that a leader goes on to a number
  only once a quorum has the one before, on which seals, fences and restores rest. We did not model or build a safe form.
- **That priorities do nothing.** Our earlier probes could not have seen 12 ms. [Real-time priority once starved a machine](fewer-turns.md#real-time-priority-won-every-probe-and-was-a-mistake), whereas niceness leaves every thread a share.
