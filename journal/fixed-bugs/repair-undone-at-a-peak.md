# A repair that made progress was undone, and begun again on the same node

Subject: Replication, splits and moves

- **Outcome:** Fixed in the planner's model, and not yet run on real machines. A snapshot counts once, and a move outlasts a lack of room of up to 10 s, unless it would bring its node to refuse payments.
- **Test:** `a_repair_that_just_fits_is_not_undone_by_the_reserve_that_its_own_snapshot_adds`, `a_repair_outlasts_passing_peaks_of_memory_or_disk` and `a_repair_whose_node_stays_short_of_room_is_undone_once_and_goes_to_another`.
- **Cost:** A move that cannot end is undone up to 10 s later. If its node is the only one that could take the replica, the next try waits 30 s.

## How it showed

One of 126 machines was destroyed, with the full ledger and 250,000 payments a second. Two of its six repairs were undone, one of them nine times in 88 s, which cost it about two minutes.
Four of the nine threw away 4 to 14 s of a snapshot. The other five came within 0.3 s of the move's start. The log gave no reason.

## The cause

We found it by elimination. A stall is logged and takes a minute, and no repair is undone for an outage. That leaves room.

Two minutes later, the two targets had 4.1 and 4.7 GB of disk beyond their reserves, and used under 60% of their memory. Each had the default reserve, with which a replica counts as nearly 4 GB. Reading the code then showed three faults.

1. **A snapshot was counted twice.** The default reserve grows by three bytes for each byte of a checkpoint, and a half-fetched snapshot is one. So each copied byte took four of the node's room, and the planner took only one off what was still to come. Undoing the move gave the room back.
2. **One report undid a move,** by the very measure that allowed a repair to start. So any peak ended it, as when the node wrote a checkpoint of its own.
3. **Goals were set only every 2 s,** and an undoing for room did not change them. So the next round ordered the same move, and the one after undid it.

The first fits the fact that each series of undoings began during a fetch. We have no figures from those moments, so we cannot say how much the second added. We had also suspected that the teams were formed anew, but a new goal undoes no move.

No test saw it, since the model's reserves were fixed and its nodes had no peaks. We had [left out smoothing](../decisions/room.md#in-detail-room) because a peak seemed to cost only one needless move.

## The fix

The planner now takes off what a snapshot has added to the reserve. `planner/progress.rs` alone says whether a move under way has room, and the goals follow it.

| the new node | the move |
| --- | --- |
| lacks the room for a repair, for less than 10 s | goes on |
| lacks it for 10 s on end | is undone |
| is above 85% of its memory, or the rest of the snapshot would not fit above its reserve | is undone at once |

After an undoing the goals are set at once, and pass that node over for 30 s. Every undoing is logged with its reason, and one for room with the node's figures.

| in the model | before | after |
| --- | --- | --- |
| A growing reserve, and 200 MB to spare after the last repair | 12 undone in ten minutes, and 2 replicas not repaired, even with the wait of 10 s | none undone, and all repaired |
| A peak of memory or disk for 1 s in every 4, for four minutes | 120 undone, and none of 12 replicas repaired | none undone, and all repaired |
| A lasting lack, with two moves under way | 4 undone | 2 undone |

A wider margin alone would not do. The disk has none to give below its reserve, and the size of a peak is not known.
A node's own checkpoint raises the default reserve for as long as it is being written. If that takes over 10 s, it can still send a repair that barely fits to another node.
