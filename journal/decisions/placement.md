# Placement and balancing

Subject: Replication, splits and moves

- **Decision:** The planner gives whole shards to teams of one node from each zone, and weighs a shard by its range and its median load.
- **Status:** In use, except that vouches [no longer pass through the directory](twins.md#vouching-and-status).
- **Key figure:** After growing from 64 to 256 nodes in a model, the busiest node had 1.02 times the mean load, and no node had over two
  partners.
- **What lost:** Placing each replica by itself, giving left-over nodes a full share, and following the latest sample of load.

## The problem

After growing, the busiest node should have at most 1.2 times the mean load. A node should also have few
replication partners, because packets are what a small machine runs out of. And the planner must come to rest:
every move copies a shard, and every handover stalls one for a moment.

Unless it says otherwise, a figure here comes from the model in `crates/core/directory/tests`: the real directory and
agents, with simplified shards that copy at 50 MB/s, two lanes a node, and load reports that stray by up to 10%.
`cargo run --release -p tollgate-directory --example planning` prints the table. Its seconds are simulated.

## Teams, or each replica by itself?

**By itself** (e3f5dd0): move a replica from a heavy node to the lightest that its zone allows. **Teams** (97c2241):
divide the nodes into disjoint triples, and give whole shards to triples. Each cell is the busiest node over the
mean, then the most partners of any node, then the handovers that it took.

| nodes | by itself | teams | teams, with spares (ffda6de) |
| --- | --- | --- | --- |
| 3 to 12 | 1.12, 8, 34 | 1.00, 2, 22 | the same |
| 6 to 24 | 1.13, 14, 80 | 1.00, 2, 49 | the same |
| 24 to 64 | 1.17, 12, 182 | 1.17, 10, 90 | 1.17, 2, 89 |
| 64 to 256 | 1.15, 10, 606 | 1.15, **24**, 368 | 1.02, 2, 268 |
| 900 to 1,000 | 1.13, 10, 927 | 1.13, 10, 386 | 1.11, 2, 348 |

We expected teams to win everywhere, and at 256 nodes they lost. 64, 256 and 1,000 each leave one node over. We gave
that node a full share as a *short* team, one with too few nodes, whose other replicas lay on nodes of other teams. Those nodes
became the busiest nodes, the planner split shards to relieve them, and each new shard borrowed two more partners: 156 s and 358
shards. Left empty, that node costs 0.4% of the capacity, and the same growth takes 47 s and 252 shards. So left-over nodes stay
spare while they are at most one in sixteen. Below that a short team is worth its cost: 4 nodes reach 1.00, and 13 reach 1.08.

One case cannot be even. Five nodes in three zones leave one node alone in its zone, following every shard: 1.25.

## What a shard weighs

IDs are hashes, so the width of a range predicts its load, without noise and before there is any. Measured load only
corrects that, as a factor that we call heat.

| heat is | 24 to 64 nodes: seconds | orders in the 2 minutes after | busiest lane, 6 to 24 nodes |
| --- | --- | --- | --- |
| the latest sample | 100 | 18 | 1.50 |
| the median of nine, 10 s apart | 71 | 0 | 1.00 |
| that, ignoring changes under 15% | 74 | 0 | 1.00 |

(The first two were one-line changes to f1d7bd2, not committed.) The median alone looks good enough here, but it was
not: tests that wait five minutes still saw a needless handover or two, whenever a gain lay near the margin. We first
tried margins. A wide one left 3 to 6 nodes at 1.06 where 1.00 was possible, and with a narrow one more tests saw such handovers. Taking the noise out at its source ended both. The median also means that a storm of 30 s moves nothing.

A slot that stays hot cannot be split without breaking its chains, so other shards move away from it. Equal team
weights were not enough for that, since its leader carries it twice. A team now counts as heavy as its busiest
possible leader. With 29% of all load in one slot on six nodes, the busiest goes from over 1.5 to 1.21.

## Lanes

A lane is a thread, and a new shard keeps its source shard's lane. Our first version (67ba505) evened out nodes and only
preferred even lanes. At 6 to 24 and at 12 to 6 it reached 1.00 by node and **1.50** by lane. Now a choice weighs the
shard's lane twice as much as the whole node, so equally busy nodes will trade leaderships: 1.00 by both. With three
replicas on a node, as in clusters of hundreds, two lanes cannot be even (1.5 to 1.7). Such clusters should have one
lane a node, or set `replicas_per_node`.

## When not to repair

A node gets 60 s. If most of its zone or a third of the cluster is silent too, the 60 s start only when that ends;
otherwise the last nodes of a returning zone would be given up at the moment when the first came back. A new directory
leader starts every clock again. A replica goes only when [its successor is whole](moves-and-repairs.md), unless its node was
replaced or removed.

## Vouches are not replicated

This design [was later removed](twins.md), because a vouch could still reach a later start.

We meant to keep them in the directory's log. But a vouch lasts for a time, and a new leader could only learn how much
is left from a wall clock, or start it again. Either could vouch for a start that the operator never saw. So the
leader keeps it in memory, by its monotonic clock, and addresses it to one incarnation; a change of leader ends it
early, which is the safe way to fail. Agents echo the leader's clock in all they send, so a late copy of any command is
refused after 10 s, and before that is answered from its receipt.

## On real processes

One machine of 32 cores, **badly overloaded by other work** (load average about 170), 8 million coins, `retail` at
5,000 a second, a grace period of 10 s, at about a99912d. Times run until `tollgate status` says settled, which
includes 5 s of deliberate waiting.

| | seconds | copies | busiest | partners |
| --- | --- | --- | --- | --- |
| 3 to 12 nodes | 57 | 54 | 1.04 | 2 |
| one killed, and repaired | 27 | 6 | 1.08 | 4 |
| it returns | 25 | 6 | 1.03 | 2 |
| 12 to 6 | 21 | 36 | 1.00 | 2 |

No answer was wrong and the audit balanced. The latencies of that run say more about the machine than about moves, and
are left out. An earlier run found three faults, which are in [bugs.md](../fixed-bugs/before-f27bd9e.md).

At 1,000 nodes and 1,800 shards the model's directory used under 4% of a core, and its longest tick took 50 to 68 ms;
at 14,400 shards (f1d7bd2), 15% and 86 ms. Both are wall time on the same overloaded machine. With 900 shards, while
it was quieter, the longest tick took 5 to 7 ms.

## In detail: the directory and its planner

The directory only starts splits, moves and repairs, with orders that become void once the shard has changed. Payments go on while it is down.
It has one history, so a node takes any view with a higher version, from the directory or from a peer.

The planner groups nodes into **teams** of one node from each zone, and gives whole shards to teams, so that each node replicates with
few others. It gives each team an equal weight of shards, and then evens out leaders over nodes and lanes. A shard's weight is the
width of its range, corrected by load that has lasted for about a minute. In a cluster of 16 or more, a node or two that form no whole
team stay empty, as spares. No shard is split while one of its nodes has 2,048 replicas.

A node that is silent for the grace period (60 s) has its replicas rebuilt elsewhere, unless most of its zone or a third of the
cluster is silent too. Leaders on [slow nodes](../../docs/overload.md#slow-machines) hand over by themselves. The planner
gives such nodes no leadership, and does not split their teams' shards for being busier than the others.
