# A team's shards follow the leader of its first

Subject: Replication, splits and moves

- **Decision:** From nine nodes of one lane each, one node of a team leads all its shards. The shards that have the same voters follow the leader of the first of them, the anchor. The planner only spreads anchors' leaders over the zones.
- **Status:** In use, with [routing through the leaders](team-routing.md). On 63 machines it first [collapsed](#the-collapse), and now holds 500,000 a second. Its waits were chosen by reasoning from logs, and were not tuned.
- **Key figure:** With syncs delayed by 200 ms, a leader had handed over all its twelve shards after 0.46 s, and no payment failed.
- **What lost:** Following the node that leads the most shards, following the newest leader, leaving it to the planner, and a fact in the view. All lost on paper, and none was built.

## The problem

A payment passes too many machines, and a small machine spends its CPU on packets and syncs. With one leader in each team, only a third of the nodes exchange requests.
But each shard elects and hands over by itself. A slow leader gave each shard to a random follower on purpose, and an election goes to the longest log, which differs from shard to shard.
Either would leave a team with two leaders.

## The options

| rule | what is wrong with it |
| --- | --- |
| The planner gathers a team's shards. | It orders two handovers a node at a time, four times a second, so twelve shards take 1.5 s or more. The directory may have died with the leader. |
| Follow the node that leads the most. | The first shards of a handover arrive while the old leader still has the most, and go back. |
| Follow the newest leader. | After an election, each of two nodes can find the other's shard the newer, and they swap. |
| A lease or a vote for the team. | It needs new messages, and is a second election beside Raft's. |
| **Follow the first shard.** | An election in that one shard moves the whole team, even if the other follower has won all the rest. |

The last needs no message, since the anchor's Raft group already is an election among the same three nodes. The [rules against going round and round](slowness.md#keeping-the-leadership-still) then hold for a team as they stand.

The nodes need not be told the shape. Each works it out from its view and its own number of lanes. A fact in the view would have changed the stored view and the directory's checkpoints.
The price is that one small machine makes its whole team gather, since it would undo any other plan.

A node with one lane has all its replicas in one host, so the rule crosses no thread. Machines with two lanes might gain too, in a large cluster. That has not been measured, and their lanes would have to tell each other who leads the anchor.

## What we measured

The scenario `team-leaders` has nine nodes with `cores = 2`. This is one run at 500 payments a second, on a machine whose load average was about 160, with the server's crates hardly optimized.

| the leader | until one follower led the whole team |
| --- | --- |
| has syncs of 200 ms | 0.46 s |
| is asked to stop | 0.16 s |
| is killed, or cut off (the slower of the two) | 0.82 s |

No payment failed in the first two, and the slowest took 545 ms. At 2,000 a second, with routing through the leaders, the three times were 0.42, 0.17 and 0.81 s, and the slowest payment of a handover took 635 ms.

With two such clusters at once, the machine was overloaded: the median payment took 0.5 s, and the slowest of a handover 1 to 4.3 s, in six runs. A slow leader then needed 0.5 to 0.9 s, and still no payment failed.
We feared that the quicker measure of slowness was moving leaders about. The logs of two of those runs each had exactly one handover for slowness, the intended one.

The simulator's attack `team-leaders` plays the same faults without the directory. It allows 400 ms and no refusal for a handover, and 2 s for an election.

`scale-out` compares teams for its aim of balance, as `tollgate status` does. By nodes it had 1.68, since a leader counts double.

## The collapse

`team-leaders` once failed on a starved machine: after a leader was killed, leaders changed every few seconds, and claims lasted 47 s. Held to one core, it did the same before any fault, with 387 changes of a shard's leader in two minutes.
Then 63 machines, offered 500,000 a second, accepted 167,000. There were two causes.

**A leader took its own load for a slow machine.** The first left 0.4 s after the load began, at 3.6 ms against its follower's 0.7. The successor had the backlog and its own clients too, reached 39 ms, and handed back.
Each turn was clearly slower than the last, so the memory of earlier leaders never held. The [rules for busy teams](#in-detail) answer that.

**Nothing bounded the open work,** so timers fired on queued requests. With the new rules alone, 63 machines still fell to 320,000. With credit too they held 500,000, at a p50 of 83 and a p99 of 279 ms. Credit alone was not run there.

With both, we ran `team-leaders` again on a hardly optimized build, once for each row.

| | result |
| --- | --- |
| two cores, 5,000 a second, more than they carry | Every payment was answered, and the first 80 s had only the intended handover for slowness. **A claim lasted 10.7 s,** amid three restarts. An earlier run at that rate, without credit and less starved, had 5 s. |
| one core, 3,000 a second | **It still fails.** Leaders hand over every few seconds, each handover takes 2 to 7 s, and claims lasted 33 s. See [the open bug](../open-bugs/aborts-swamp-a-starved-leader.md). |

We had suspected the gathering after an election. In the logs that we read, most shards moved because their anchor had left for slowness, or at the planner's order.

## A leader or a zone that is lost

A busy team's followers then stood after 300 ms, and not 450. [Later changes](losing-a-zone-of-teams.md) have figures near the peak. The scenario `zone-at-peak` kills a leader, freezes another, and silences a zone of 18 nodes.
These are the slowest payments, in seconds, of single runs at 3,600 a second, on a crowded machine and a hardly optimized build. Even its calm seconds had a p99 over 100 ms.

| | killed | frozen | the zone | its return |
| --- | --- | --- | --- | --- |
| aim | 0.7 | 0.7 | 2 | 0.5 |
| 7dafc08a | 0.66 | 0.50 | **2.02** | **1.29** |
| 8171e872 | 0.60 | 0.48 | 0.95 | 0.40 |

Two runs of its light form, on a machine that was starved still more, had no violation but took up to 4.7 s.

**It had no figures near the peak.** Six runs at 90,000 a second on a quiet machine (de621e41) were each stopped after 170 s, with no violation printed. We suspect the closing checks of several million payments, but kept no logs.
An earlier one at 12,000, without credit, was overloaded from its start and failed.

## The attack `slow-leader`

It failed 42 of 200 seeds because its limit was older than the witnesses. A successor has two seals chosen before its first append, and each commit ends with a mark. In the seed that we traced, the seals alone took 12 ms, and the limit was missed by 9.
8df91952 gave half of the seeds marks that take no time, and allowed the others four or five marks more. All 200 passed. But a second reader found that weaker, so the old attack is back. Its first eight seeds pass.

## Next steps

1. Time a tenth of the machines at half speed.
2. Judge a leader by something that its role does not cause, such as stolen time.

## Not built: shards leaving a team that is slow throughout

Reports carry no slowness, only which voters are slow beside their partners. A new message would have to give the planner each node's figure, and a team's weight would be raised once its quickest node had been clearly slower than most teams' for a minute or more.
The hard part is that a team looks well once its shards have left, and that copying them burdens it further. That needs a long memory, and separate machines to tune it on.

## In detail

**The shape** (`View::has_team_leaders`): format 27, three replicas, one lane, and nine or more nodes that host shards and are active or given up.
A founding node with that shape names the team's leader as the first candidate of each shard, and the zones take turns.

**Following** (`multiraft/src/replica/team_leader.rs`). At each tick, a host goes through its shards in order. A shard that is being moved belongs to no team.

- If the anchor is being handed over from this node, the other shards go to the same successor in the same tick.
- Otherwise a shard follows after 100 ms, or after 2 s if the anchor's node is clearly the slower, since that one is about to hand over.
- The successor must be [able to serve soon](losing-a-zone-of-teams.md#in-detail), and no slower than 150 ms. Until then the shard is judged by itself, as in any other cluster.
- If a shard stays or comes back, it tries again after 5 s, and then twice as late each time, up to 80 s. So another voter still gets its turn at a move whose new node the team's leader cannot reach.

**Slowness.** Only the anchor judges it. It picks the quickest follower, and waits 4 s if it is twice as slow, 1 s if three times, and at least 100 ms.
The node's usual figure is a median over 1.25 s. So the lanes also get the least of the last three spells of 70 ms, when that is clearly worse (`node/src/onset.rs`).
We took the least, and not the median, because a stall that is over must move nothing.

**A busy team,** or one whose leader's lane is crowded, has three more rules (`slow_leader.rs`).

- The leader goes only if it is also clearly slower than the median of the other teams' leaders. That holds for the winner of an election too.
- A new leader stays for 2 s, or for 8 s if both others have led in the last 6 s.
- A follower that is clearly slower than that median gets the team only after 2 s. The planner gives it none, nor any follower while commits are slow.

**The planner** (`planner/team_leaders.rs`) leaves a team's leader alone, unless its zone leads two teams more than the zone of a follower that is fit for all the team's shards. It allows one more for every nine teams.
A node that it has chosen for that reason is not chosen again for five minutes, since a weak machine may look well as a follower.
A shard that moves to a team is copied to that team's leader first, and led by it. A shard on a team that is short of nodes is led by one of the team's own.
When the planner compares loads, a team's nodes count at their mean. It would otherwise split every leader's shards for being too busy.
