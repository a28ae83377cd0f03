# Fewer turns, and replication that does not wait

Subject: Speed

- **Decision:** Leaders make entries once a round. An entry, an acknowledgement or a sync gets a turn at once. Responses to clients have a budget of their
  own, and a round lasts at least 16 times its turn, up to 5 ms.
- **Status:** In use since 12c87df, but a round now lasts [up to 8 ms](fixed-costs.md). That commit also ran lanes at real-time priority, which df3f824 took back.
- **Key figure:** On 63 two-core machines at 500,000 a second, the median is 55 ms with turns for replication and 71 ms without.
- **What lost:** Other budgets of packets, a network thread that naps, signatures timed to the round, holding requests back, and every way to schedule the threads that we tried.

## The problem

A lane took one turn for each round of packets, and one after each sync. So a follower left an entry in its mailbox for half a round on average, and the leader did the
same with the acknowledgement. Meanwhile the turn after a sync made a second entry, and every turn wrote to every client stream that had a response.

## How we measured

The same build can have a p99 of 130 and of 170 ms a few minutes apart on these machines, so separate runs cannot show a gain of a tenth. In 55d30df to ace236c each design was
a temporary setting, and all nodes changed to the next design every 4 s by their wall clocks, under one continuous load. We left out the first second of each turn.
A figure is therefore two or three turns of 3 s, and **only rows of one group can be compared.** The median and the 90th percentile repeat to within about 3 ms. The p99 does not repeat to within 15 ms.

All groups are `retail` at 500,000 a second on 63 two-core machines with IFMA, with TLS and an archive that discards. "Busy" is the median machine's use of its two cores, in percent of one.

| group | design | p50 | p90 | p99 | busy |
| --- | --- | --- | --- | --- | --- |
| A | as before: two entries a round, and responses after every turn | 66 | 107 | 164 | 144 |
| A | **one entry a round, and a budget for responses** | 63 | 96 | 133 | 139 |
| A | that, without [Offers](offers.md) | 65 | 103 | 148 | 138 |
| A | that, with 2,000 packets a second in place of 3,000 | 70 | 98 | 126 | 121 |
| A | 2,000 packets, a network thread that sleeps until the round, and signatures gathered for 2 ms | 74 | 103 | 134 | 119 |
| B | one entry a round | 66 | 97 | 131 | 137 |
| B | without [the zeros ahead of the log](overwritten-log.md) | 74 | 115 | 163 | 143 |
| B | a turn for each entry that arrives | 63 | 97 | 145 | 142 |
| B | **and for each acknowledgement, with responses sent after those turns too** | 59 | 91 | 126 | 142 |
| B | the lane at real-time priority | 62 | 89 | 121 | 132 |
| B | the log, network and API threads at real-time priority | 70 | 105 | 157 | 138 |
| B | those three with short time slices | 71 | 110 | 164 | 139 |
| B | and long slices for the lane and signatures | 73 | 112 | 155 | 141 |
| B | signatures only when a core is idle | 70 | 110 | 168 | 141 |
| B | the lane on one core, and the rest on the other | 69 | 104 | 148 | 140 |
| B | no thread may preempt on waking (`SCHED_BATCH`) | 68 | 104 | 147 | 138 |
| C | **turns for replication** | 57 | 88 | 131 | 135 |
| C | and the lane at nice −20 | 59 | 92 | 164 | 135 |
| C | and the lane at real-time priority | 55 | 81 | 132 | 135 |
| C | that, with no turns for replication at all | 71 | 100 | 155 | 125 |
| C | that, holding requests back until the round | 56 | 81 | 116 | 134 |
| C | that, with 3,800 packets a second | 56 | 83 | 129 | 139 |
| C | that, with responses only at the round | 56 | 83 | 124 | 133 |
| C | that, with slowness hidden from clients and senders | 56 | 83 | 121 | 135 |

The p99 of group C also holds an unrelated stall of [one shard](reused-terms.md), so read its other columns.

On six nodes and one 32-core EPYC without IFMA, these are medians of three alternating probes of 6 s. Each cell has p99 in ms and CPU a payment in µs.

| group | design | 50,000 a second | 200,000 |
| --- | --- | --- | --- |
| D | e2d949f | 36; 148 | 60; 85 |
| D | as before | 31; 175 | 75; 101 |
| D | one entry a round, and a budget for responses | 33; 154 | 62; 93 |
| D | and rounds 1.5 ms longer, with signatures gathered for 2 ms | 43; 124 | 69; 87 |
| E | e2d949f | 36; 147 | 66; 86 |
| E | turns for replication, with 12 shards | 25; 161 | 65; 92 |
| E | no turns for replication | 39; 130 | 75; 86 |
| E | turns for replication, with 6 shards | 24; 148 | 59; 85 |

So on one machine the turns for replication buy latency with CPU. A node there has five links, and the budget of packets alone gives it a round every 2 or 3 ms. That is why a round now
also costs 16 times the length of its turn, up to 5 ms. A nearly idle node has short turns and still sends at once, and a node with 16 links is not affected.

## A second entry in a long round

A leader may make a second entry when a round lasts 8 ms or more (`ENTRY_GAP`). That is meant for 240 machines, where every round lasts 10 ms. Two probes on 63 machines seemed to speak against it: with 1,700 packets a second and
a gap of 5 ms, the median was 96 ms, where 2,200 packets gave 69. But they changed the budget too. We expected to delete the rule, and first took it out of the whole, at 3ab31aa.

The runs had 27 nodes on one busy machine, 100,000 payments a second, and a budget of 900 packets a second, which makes every round last 10 ms. They are three alternating probes of 11 s, and each figure is the median second's.

| | p50, ms | p99, ms | a lane, of a core |
| --- | --- | --- | --- |
| with the second entry | 40, 41, 42 | 70, 73, 73 | 0.20, 0.24, 0.23 |
| without | 48, 48, 47 | 79, 81, 77 | 0.22, 0.22, 0.22 |

So it stays. A packet costs less on loopback than between machines, so the gain there may be smaller.

## Real-time priority won every probe, and was a mistake

Each packet that a lane writes wakes another thread, here that of the machines' network tunnel, which took the lane's core before it had written the next. The lane was
scheduled 2,500 times a second for about 300 turns, and waited for a core 29% of the time. At real-time priority it is scheduled 400 times and does not wait, and the machine
switches context a fifth less. Niceness does not have that effect.

So 12c87df used it wherever a core was left for the other threads. Our first run of ten minutes, on 930f6b6, then collapsed. Two machines of one team were losing about 40% of a core to their hosts, so the third led all three
of the team's shards, and its lane ran for 83 to 89% of the time. Other nodes found that machine silent and closed their links to it, although it had most of a core idle. Its shards elected a new leader every few seconds. The cluster
accepted 85 to 90% of its load for three minutes, and almost nothing for ten seconds. It had nearly worked off its backlog when we stopped it after five. The slowest payments had waited four minutes. No answer was wrong.

We believe that the lane starved the kernel's threads which are bound to its core, and which carry the machine's packets. We did not prove that. With ordinary priority the same machines ran
[the ten minutes](../retired/earlier-figures.md), but their hosts may have been quieter by then. Two other things made the collapse worse, and [both have been dealt with since](a-zone-at-full-load.md). A client's budget lets retries be a fifth of its traffic, which is four times what three shards
of 63 can take. And the planner began to split and move the team's shards in the middle of it. **Probes of 3 s could never have shown this,** since no lane was full in any of them.

## What the skeleton of the payment path said

A program with the same messages and syncs, and a busy loop in place of the ledger, ran on the machines of groups A and B. Its figures are p50 and p99 in ms for the median client.

| design | |
| --- | --- |
| 28 µs of work on lanes for each payment, with Offers, an overwritten log and avoidance of slow machines | 38, 74 |
| 48 µs, which is what our lanes take there | 44, 91 |
| that, with rounds of 9 ms in place of 6 | 48, 91 |
| and sending through both relays | 45, 87 |
| or with rounds that begin together on all nodes | 47, 92 |
| direct links, with rounds of 20 or 14 ms | 55, 113 and 62, 154 |
| 48 µs with none of the three changes | 56, 149 |

So we built none of the last four. **The lever that is left is CPU time:** each microsecond of a payment is worth about a millisecond of p99 on these machines. Two attempts on it gained about 3 µs
together ([messages](message-costs.md), [cache misses](cache-misses.md)), because the profile is flat. We have not tried profile-guided optimisation.

## Wrong guesses

- **That the budget of packets should follow what the machine has to spare.** From 2,000 to 3,800 a second, the CPU that fewer packets save and the waiting that they add cancel out at the 90th percentile.
  There was nothing for a controller to find, so the budget is still fixed.
- **That the threads which only pass data on should go first.** Every such mix was worse, since they then interrupt the lane more often.
- **That larger batches of signatures would save CPU on two cores.** The signature thread took 13 to 15% of a core whatever the gap. We keep a gap of 1.5 ms for large machines, where it wakes the lanes less often.
- **That replication's packets could be charged as they were sent.** With a turn for every entry, they could then have put the round off for ever. The round now pays for them afterwards.
