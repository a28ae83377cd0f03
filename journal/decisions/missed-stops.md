# A message must not miss its stop

Subject: Packets and links

- **Decision:** The stops of a grid of teams lie 3.4 to 4 ms apart, on the same beat of 9 ms. A leader bundles its replies. The grid stays.
- **Status:** In use, but the beat [is now 8 ms](five-small-changes.md#the-beat), with closer stops. **The target's p99 of 100 ms is still missed,** and a team's shards still have their own fixed costs.
- **Key figure:** On 63 machines, stops 3 ms apart had a median second of 60 / 118 ms, against 66 / 129 at 2.25 ms. That is one run, with the forms in turns.
- **What lost:** Direct links among 36 leaders, longer beats, a round that waits for its commit, links without BBR, and keeping grants quiet for longer.

## The problem

A payment from a client that does not route makes nine trips between nodes if it has a claim, and waits for ten stops. Its commit's hops took 31 ms on 63 machines, where the timetable allows 12.
We had spaced the four stops evenly, 2.25 ms apart, without ever timing a trip under load.

## What a trip takes

093bad43 and f65060c8 switch the form of the beat every 3 s by the wall clock, and each node logs its timings. Both ran `gateways` at 13,900 payments a second for each team.
A trip runs from a write until the other node has read it. Cells give the median leader's 50th, 90th and 99th percentiles in ms, on a grid with a beat of 9.

| | 63 machines, quiet hosts | 126 machines, the full ledger, the quieter turns |
| --- | --- | --- |
| a leader is late for its stop | 0.2, 0.6, 1.9 | 0.4, 1.9, 4.9 |
| a trip between leaders | 1.5, 3.1, 5.3 | 1.7, 4.1, 8.5 |
| a follower is late for its stop | 0.7, 2.0, 3.6 | 0.8, 2.2, 4.9 |
| a trip from a follower | 2.0, 3.5, 6.9 | 2.4, 4.8, 9.6 |
| from entries to their mark's request | 5.2, 6.9, 8.6 | 5.1, 7.9, 9.4 |

So the typical follower's packet missed the row's stop, and so did a third or so of the others their next. Each miss costs a beat.

## The forms

A form gives the beat, and the times of the row's, the column's and the entries' stops after the followers'. Figures are the median second's p50 / p99 in ms, and the median machine's busy cores.
Each table is one run. The hosts' noise came in spells of half a minute, and moved every form by 10 to 20 ms.

| 18 teams, 250,000 a second | | leaders | followers |
| --- | --- | --- | --- |
| 9: 2.25, 4.5, 6.75, as before | 66 / 129 | 0.92 | 0.94 |
| 9: 3, 6, 9 | **60 / 118** | 0.91 | 1.00 |
| 9: 4.5, 9, 13.5 | 66 / 129 | 0.93 | 0.95 |
| 10.5: 3.5, 7, 10.5 | 65 / 132 | 0.91 | 0.94 |
| 13: 4.3, 8.7, 13 | 73 / 138 | 0.91 | 0.91 |
| 18: 3, 6, 9 | 79 / 161 | 0.86 | 0.80 |
| 21: 3.5, 7, 10.5 | 82 / 167 | 0.89 | 0.75 |
| direct, 14: 3, 6 | 61 / 121 | 0.87 | 0.81 |
| direct, 18: 3.5, 7 | 66 / 140 | 0.88 | 0.73 |

Direct links at 14 ms had 52 / 103 in calm spells and about 73 / 148 in noisy ones. We built them for up to 40 teams (c5b5ef2e), and then this came.
Each form ran with BBR and with Reno, in that order. The stores were still taking the import, and refusals decided every p99.

| 36 teams, 500,000 a second | p50 | leaders | a trip between leaders |
| --- | --- | --- | --- |
| **the grid, 9: 4, 7.3, 10.6** | **93, 82** | 1.22, 1.12 | 2.1, 1.7 |
| direct, 14: 3, 6 | 106, 104 | 1.18, 1.11 | 4.1, 3.9 |
| direct, 13: 3.5, 8, waiting up to 2.8 for the commit | 98, 103 | 1.18, 1.25 | 3.1, 3.3 |
| direct, 15: 3.5, 8.5, waiting up to 3 | 105, 99 | 1.14, 1.10 | 3.4, 2.9 |
| direct, 9: 4.3, 8.8 | 96, 106 | 1.31, 1.35 | 3.4, 4.0 |
| direct, 7: 4, 7.5 | 118, 99 | 1.40, 1.37 | 4.6, 3.9 |
| direct, 14, with each leader's stop again 4 later | 96, 112 | 1.34, 1.38 | 4.0, 4.4 |

**A burst of 35 packets takes as long as two trips of five,** so the corner is free. The old spacing did not run on those machines.

We chose 4, 7.4 and 10.8 with a small model, which draws trips and commits from the measured percentiles. It gave the first table's order for the grid's forms, but not for direct links.
With the second table's timings it puts the mean 7 ms below the old spacing's, and finds the optimum flat: a beat of 8 gains 2 ms, and one of 10 loses 3. **This exact form has been timed only in the model.**
With 75 teams a leader writes two bursts of eight packets, which these figures suggest is still cheap. It has not been run.

## What a leader sends

With 18 teams and this load, it writes 780 packets a second to other leaders, 780 to its followers, 350 to witnesses and 50 to the stores. Bare acknowledgements are under 300.
Halving the beat's rate halved the first three, with the turns and the syncs, and saved it only 0.06 of a core. So most of a leader's cost goes with payments and bytes, and not with beats. A follower saved 0.14.

## Bundled replies

With 216 shards and 72 validators, nearly every reply was a message, which two leaders relayed and for which a shard took a buffer of 32. Replies now lie in one list, and leave as one bundle for each node.
A node on the beat keeps its bundles open until they can leave.

A shard also probed the home of a late claim unless that home had sent grants to this very shard. With many shards it often had not, and each answer revealed every quiet grant of the lane. It now goes by all the lane's shards.
These changes were in the second table's build. They were not timed by themselves.

## What a shard costs

[`lane_cost`](../../crates/testing/sim/examples/lane_cost/main.rs) `108 42 0 SHARDS 0` has 36 teams and clients that do not route. These are single runs on a crowded machine, after the changes above.

| shards of a team | 1 | 6 | 23 |
| --- | --- | --- | --- |
| µs a payment at the leader | 6.4 | 9.2 | 15.7 |
| at both followers | 7.7 | 10.7 | 15.9 |

**The aim that the count should hardly matter is missed.** Raft is a third of the difference. The rest is cache misses in each shard's own tables, queue and spool, and no function has over a tenth of it.
Taking a turn's requests shard by shard gained a leader nothing (85926c50). Only one log and one state for a whole team would remove it.

## Wrong guesses

- **That a beat which holds a whole commit would halve the cost for the same wait.** Its appends are twice as large, so the commit took 11 ms and not 8.6, and a miss costs twice as much.
- **That BBR's pacing held back our bursts.** Of seven pairs, Reno's trips were shorter in four and longer in three, and the side with more stolen time was never the quicker.
- **That grants should stay quiet for 95 ms.** The attack `lost-offers` then took longer than its 150 ms. A revealed grant is now a few bytes in a bundle.

## Not built

- **Followers that write straight to the corner** would save two trips. But each would have ten more links and as many packets a beat, and followers are the fuller machines when a zone is down.
- **Shorter Claims and grants** would save about 15% of a leader's bytes, which we put at 0.02 of a core.
- **Deleting the budget's pacing and the grid of nodes.** Quiet teams need the first. Format 26 and large machines need both.

## Next steps

1. Try direct links at 14 ms again for 17 to 24 teams, with `retail` and with a zone down.
2. Time the stops of 9 to 16 teams on separate machines. They are still 2.3 ms apart.
