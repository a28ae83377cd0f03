# Shards dropped their records into copies of the archive

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `even_all_nodes_together_drop_nothing_into_old_copies_of_both_stores`, `two_nodes_of_three_drop_nothing_into_complete_copies_of_both_stores` and
  `a_shard_whose_last_segment_every_store_has_lost_archives_again_once_the_loss_is_accepted` on real nodes; `old_copies_of_every_store_take_no_segment_and_no_sealed_file`,
  `two_leaders_that_each_wrote_a_segment_to_their_own_copies_do_not_witness_each_other` and `a_complete_copy_that_is_mounted_under_a_running_node_takes_no_write` in the archive's tests; the simulator's fault `CopiedArchive`.
- **Cost:** A few small reads and one small write more for each upload. A shard whose newest file every store has lost stops archiving until an operator accepts the loss.
  After all stores have been replaced at once, the archive is not used until every node of the panel is up. A store gains the folder `receipts`.

## How it showed

When two zones shared a copy, the independent checker lost 19,511 acked payments. When each node had a copy of its own it lost 454, and 707 when we ran that again.
In that second run we listed the copies. Seven segments were missing from the archive, and each was in the private copies of exactly two nodes, written between 1 and 16 s apart.

## The cause

A trim needed only a majority of voters to find the file, each by its own path.

1. A leader wrote a segment to its own copy, found no witness, and lost the lead. Its successor wrote the same segment to its own copy, and asked. The first had that file too, so they were a majority.
2. Nothing checked that the place which took a segment had the ones before it, and a node that the panel had outvoted went on writing and witnessing.
3. Two zones on one copy outvoted the third.

## The fix

1. A writer leaves a receipt under its own name, and a witness must find that too.
2. A write needs the shard's last segment and sealed file to be in some store, and an outvoted node [does nothing with that store](forked-archive.md).
3. A copy of one store loses no record, since the other gets every file. A node remembers the inode and time of each store's manifest. If all have changed, it waits until the whole panel uses the new ones.

The simulator has the first two rules and the second store, and none of the panel's checks. In 200 seeds it found 1 violation without the receipts, 3 without the check for gaps, and none with both.
[One case cannot be fixed](complete-copies.md).

## Attempts that failed

At first we let a majority of the panel confirm any store. The independent checker then gave two zones complete copies of both stores, and the archive kept 6,980 of 63,720 payments. That led to the third rule.
We did not simply let any dissenting voter stop a trim, since one node on a copy could then fill every disk.

## Review

An independent reviewer read the receipts, the check for gaps and `accept-loss`, and found no way to lose a record but [complete copies](complete-copies.md). The check is each shard's own,
so for a new shard, or one that has been idle, a copy is complete as long as it has the last sealed file. They corrected the guarantee, which had said "old copies".
The test of old copies failed with the check for gaps taken out, and that of two nodes with the third rule taken out. Each failed at its wait for the alarm.
