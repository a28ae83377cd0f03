# Room, and moves that stall

Subject: Replication, splits and moves

- **Decision:** The planner judges room by what the nodes' guards measure, and counts a replica before it comes. A move without progress is undone. In an outage the planner starts nothing that can wait.
- **Status:** In use. Disks are reported from format 27 on.
- **Key figure:** A node at 90% of its memory had replicas that counted as 50 to 57%, so it refused a fifth of the purchases and shed nothing.
- **What lost:** Adding up the replicas' estimated sizes; giving credit for replicas that are about to leave; a fixed limit on a move's time.

## The problem

Three failures at deabbc1e had two causes.

| what happened | cause |
| --- | --- |
| A move's target filled its disk. The move stayed for ever, and a dead node of another zone was not repaired. | A leader undid a move only if its learner fell silent. |
| A drain was accepted, filled its neighbour's disk, and over 80% of purchases got `ledger_full`. | Reports had no free disk, only the alarm that it was too late. |
| A full node shed nothing, even to the node that its alarm had asked for. | The guard looked at resident memory, and the planner at 32 bytes a coin. |

Also, a cluster that was 70 to 82% full left a dead node unrepaired, raised no alarm for that, and called itself settled.

## In detail: room

`room.rs` answers the planner, the check of a drain and the alarm. It starts from the measured figures, and estimates only what a plan changes.
A replica takes 32 bytes a coin of memory. On disk it takes twice that with a fixed `disk_reserve`, or four times with the default one, which grows with the checkpoints. Its share of its present nodes' log, spool and history is added.

- A replica that is to leave frees nothing for those that are to come. With credit, a node could be sent a shard before it had given one away, and the moves would need an order. The price is a second round of planning.
- A repair may fill a node to 80%, and any other move to 70%. A node that has begun to shed a replica keeps it after all only below 70%. Otherwise noise around 80% would start and undo one move for ever.
- We first subtracted a snapshot's copied bytes from the memory still to come. But a snapshot goes to the disk first, so that would have given the same memory away twice.
- We considered smoothing the measured memory over 20 s. A passing peak costs one needless move, to a node that has room, so we left that out. But a peak also [undid repairs](../fixed-bugs/repair-undone-at-a-peak.md), so a move under way now outlasts one.

The check of a drain and the alarm place the replicas largest first, each on the first node that fits. The planner prefers the lightest node, so within one shard of the limit they can disagree.

## In detail: progress

Progress is the most bytes that a learner has had, and then the least lag. So a snapshot that begins again and again makes none. The first copy of a repair once began after 73 s, behind two checkpoints of 1 GB.
A fixed limit would have to be long for all shards, and would still starve a node with a low `checkpoint_rate`. So the limit is a minute and a second for each 4 MiB, and doubles with each stall of that group.
A new leader of the directory starts all these clocks again. The order that undoes a move is the old `Drop`, which a leader of format 26 ignores for a learner.

## Outages

With a zone down, the survivors have half as much work again. The planner used to split shards that were an eighth too large, let moves go on that could not end before the zone was back, and hand teams over to even out the two zones left.
It now does none of those. Where a team's nodes share the leading, it still evens that out, which relieves the busier one.

## Growing and draining the full ledger

In the planner's model, 108 nodes with 4 billion coins grew to 162 in 218 s and drained back in 226 s, with 216 copies each way. Each copy there waits 40 s for checkpoints and runs at 50 MB/s.
So `moves_per_node = 2` leaves room for the 15 minutes that we aim at. The model does not share a node's rate between two copies, and has no load that competes. This has not been run on real machines.

## Formats

`Settings` and `LaneReport` are frozen in format 26, and lie inside views, the genesis, statuses and commands. A second type for each of those would have doubled much code.
Instead a spare bit of a `bool`'s byte says that one more field follows (`extended.rs`).
