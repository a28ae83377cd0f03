# A disk below its reserve filled itself with checkpoints, and every node stopped

Subject: Disks and memory

- **Found by:** an independent tester (a model), who attacked [the fix for disks that stayed full](full-disk-outlasts-an-outage.md). No release had it.
- **Outcome:** Fixed.
- **Test:** `payments_that_wait_in_memory_are_not_written_to_a_full_disk` in the simulator, where the old rule writes 1,930 pages. `only_a_full_disk_calls_for_a_checkpoint_and_only_for_one_that_fits` and `the_checkpoints_of_all_lanes_fit_together_and_a_large_lane_gets_more` test the room.
- **Cost:** A shard whose payments wait in memory frees its log and history only once the archive has taken them. With less free than twice the node's state, a large shard may not fit its lane's share.

## How it showed

A store was away, so 113 MB of payments waited in each node's memory. The disks then went below their reserve, with 64 MiB free. With no load, each node filled its disk and exited.
With a `disk_reserve` of 128 MiB, the outage alone did it.

## The cause

On a full disk, a checkpoint was due if it freed anything, such as 256 KiB of log. But a checkpoint also writes the shard's pages that are in memory, and they stay until they are archived.
Each was tested alone against half of the free disk, as measured up to a second before. So shard after shard passed, in every lane at once.

## The fix

- A checkpoint is written to make room only if it writes no more pages than it frees. The log does not count against pages, since a lane's shards share its files, and a cut may free none.
- The lanes share half of the free disk, by their coins. Each checkpoint that begins is taken from its lane's share until the next measurement. Equal shares would be simpler, but on many lanes one large shard would then never be freed.

In the tester's two scenes, the free disk now stays at 63 and 126 MiB, and the nodes go on answering. The scene of the first fix still passes. Each ran once, as did its control.

## What is left

A checkpoint that is due for another reason is not held to this rule, and never was. We have not tried whether one can fill a small reserve.
