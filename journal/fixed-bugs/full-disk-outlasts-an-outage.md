# Disks that an outage had filled stayed full, and all payments stayed refused

Subject: Disks and memory

- **Found by:** an independent tester of limits (a model).
- **Outcome:** Fixed.
- **Test:** `the_pages_of_an_outage_are_freed_once_they_are_archived` and `the_log_that_was_kept_for_a_dead_member_is_freed` in the simulator, and `an_abandoned_checkpoint_frees_no_page`.
- **Cost:** While a disk stays below its reserve, each of its shards writes a checkpoint at every step of the horizon, which is about once a minute. A member that is far behind then needs a snapshot.

## How it showed

One store was away until the spools had brought disks of 1.5 GiB to their reserve. The store came back, and the archive caught up in 4 s. Each node kept over 400 MiB of archived pages, and answered `ledger_full` for the 35 minutes that were watched.
The log that was kept for a dead member did the same.

## The cause

Only a checkpoint frees pages, log or history, and one was due only when a shard had 192 MiB to free. A shard that refuses payments logs almost nothing, so it never got there. Nothing that scheduled checkpoints looked at the disk.

## The fix

A node below its reserve frees what it can.

- A checkpoint is due if it frees anything: an archived page, a step of history, or 256 KiB of log. The largest gain goes first, at full speed.
- The log before the last checkpoint is dropped with no new checkpoint. A leader keeps it only for a member that is close behind, or without which it cannot commit.
- A checkpoint that would take over half of the free disk is not begun for this reason, since a write that fails stops the node. [That was not enough.](full-disk-filled-itself.md)

Archived pages also count towards the lane's sum now, so that twelve shards cannot keep 192 MiB each on a disk that is not yet full. An abandoned checkpoint used to lose the count of the pages that it would have freed.

We first thought of a least gain in proportion to the shard's size. But a disk that is just below its reserve would then stay there, with a little to free in each of many shards.

In the tester's scene, a payment is now accepted 1.1 s after the archive has caught up (one run).

## What is left

The log keeps a few empty files for reuse, and they count as used. The rule on history has no test of its own.
