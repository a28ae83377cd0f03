# A snapshot could use up the reserve of a full disk

Subject: Disks and memory

- **Outcome:** Fixed.
- **Test:** In the simulator, `an_urgent_snapshot_leaves_the_reserve_of_a_full_disk_alone` and `an_urgent_snapshot_stops_where_its_room_ends_and_goes_through_once_it_fits`.
- **Cost:** A shard whose majority needs a snapshot that does not fit waits for room. Meanwhile the node may fetch the first part of it again and again.

## How it showed

It was the exception in [the fix for full disks](full-disks.md): a node below its reserve still fetched a snapshot if its shard could not commit without it, or if it replaced a replica's state.
The simulator's disks have no size, so the test showed only that the snapshot was written. We have not seen a node exit from it.

## The cause

A replica knew that its disk was below the reserve, but not whether a snapshot fitted into what was left. To refuse them all would stall shards whose snapshots fit.

## The fix

Once a second the node tells each lane how many bytes its snapshots may write: an equal share of the free space, less 512 MiB, or less half the reserve if that is smaller. Each piece counts against that before it is written,
so a fast link cannot overrun it between two measurements. A piece that does not fit is asked for again, however urgent its snapshot, which is abandoned after five seconds without room. None begins while there is no room.

## Changed tests

The simulator's random fault of a full disk, and the attack `learner-without-room`, now give snapshots unlimited room below the reserve. So they test what they did before, and do not pass by the new rule.

## Review

An independent reviewer found that the fix could stall a shard whose snapshot fitted on the disk. A lane has only its share of the room for each second, an eighth on a large machine, and an urgent snapshot that came faster was abandoned
and began again, for ever. It now waits for the next measurement. `an_urgent_snapshot_that_outruns_its_lanes_share_of_the_room_goes_on_with_the_next` failed before that change.

The changed fault and attack are no easing: a disk below its reserve with unlimited room is exactly what they had before. No random run has limited room, though.
The reviewer did not run the two tests above without the original fix. By reading, both need it: nothing else stops a snapshot that replaces a state.
The second did not test that pieces add up, since the very first was larger than its room of 10,000 bytes. The room is now 100,000 bytes, which holds each piece but not all.
A single piece must still fit into one lane's share.
