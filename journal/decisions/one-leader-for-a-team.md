# A team's shards follow the leader of its first

- **Decision:** From nine nodes of one lane each, one node of a team leads all its shards. The shards that have the same voters follow the leader of the first of them, the anchor. The planner only spreads anchors' leaders over the zones.
- **Status:** In use from format 27. The waits and the threshold of nine nodes were chosen by reasoning, and have not been tuned on separate machines.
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

No payment failed in the first two, and the slowest took 545 ms. The simulator's attack `team-leaders` plays the same faults without the directory. It allows 400 ms and no refusal for a handover, and 2 s for an election.

`scale-out` now misses its aim that the busiest node has at most 1.2 times the mean load, when its nodes have two cores: it had 1.68. A leader counts double, so 1.5 is the least that team leaders allow.

## Not built: shards leaving a team that is slow throughout

Reports carry no slowness, only which voters are slow beside their partners. A new message would have to give the planner each node's figure, and a team's weight would be raised once its quickest node had been clearly slower than most teams' for a minute or more.
The hard part is that a team looks well once its shards have left, and that copying them burdens it further. That needs a long memory, and separate machines to tune it on.

## In detail

**The shape** (`View::has_team_leaders`): format 27, three replicas, one lane, and nine or more nodes that host shards and are active or given up.
A founding node with that shape names the team's leader as the first candidate of each shard, and the zones take turns.

**Following** (`multiraft/src/replica/team_leader.rs`). At each tick, a host goes through its shards in order. A shard that is being moved belongs to no team.

- If the anchor is being handed over from this node, the other shards go to the same successor in the same tick.
- Otherwise a shard follows after 100 ms, or after 2 s if the anchor's node is clearly the slower, since that one is about to hand over.
- The successor must be answering, caught up, and no slower than 150 ms. Until then the shard is judged by itself, as in any other cluster.
- If a shard stays or comes back, it tries again after 5 s, and then twice as late each time, up to 80 s. So another voter still gets its turn at a move whose new node the team's leader cannot reach.

**Slowness.** Only the anchor judges it. It picks the quickest follower, and waits 4 s if it is twice as slow, 1 s if three times, and at least 100 ms.
The node's usual figure is a median over 1.25 s. So the lanes also get the least of the last three spells of 70 ms, when that is clearly worse (`node/src/onset.rs`).
We took the least, and not the median, because a stall that is over must move nothing.

**The planner** (`planner/team_leaders.rs`) leaves a team's leader alone, unless its zone leads two teams more than the zone of a follower that is fit for all the team's shards.
A node that it has chosen for that reason is not chosen again for five minutes, since a weak machine may look well as a follower.
A shard that moves to a team is copied to that team's leader first, and led by it. A shard on a team that is short of nodes is led by one of the team's own.
When the planner compares loads, a team's nodes count at their mean. It would otherwise split every leader's shards for being too busy.
