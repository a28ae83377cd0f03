# A small file that was lost whole cost a node all its replicas

Subject: Disks and memory

- **Outcome:** Fixed.
- **Test:** In `tollgate-storage`, `a_lost_file_that_belongs_to_no_replica_costs_no_vote` and the three tests that follow it in `salvage.rs`. The cluster test `every_node_may_lose_its_small_files_at_once_and_then_their_spares` covers the identity and the place.
- **Cost:** Storage format 15, and version 11 of the data directory. Saving a small file takes four syncs and not two. That happens for a doubt, for a change to the history's runs, and for a group's first checkpoint, but never for a write of the log.

## How it showed

A node that lost `identity`, `place`, `format`, `doubts`, `checkpointed` or the history's manifest set everything aside and joined anew. Two such nodes left the shards that they shared without a majority.

## The cause

Each small file holds its contents twice, which covers a damaged block. It had no second file, so nothing covered the loss of its name or of both blocks.

## The fix

Each now has a spare, which is written second and read only if the file is missing or damaged. A crash can leave the spare behind, so a start makes the two equal before it uses either. That also restores whichever is lost.

A founder's identity must never reach a second, empty disk. So `tollgate init` writes no spare of it. The node makes one where it runs, with the same permissions, and believes it only in a directory whose storage has been laid out.

The manifest's spare lies outside the history's folder, and a start creates the folders that it misses. So the loss of `history`, `checkpoints` or `spool` now drops only the replicas that need them, which keep their votes.

## Changed tests

- `a_node_with_an_empty_or_damaged_disk_joins_as_a_new_one` zeroes the identity's spare too, and demands the same.
- `a_used_directory_does_not_pass_for_new_but_a_half_made_one_does` removes the spare of `format` too, in both of its halves, and demands the same.

## Review

An independent reviewer read it for an older spare that is believed, an identity that reaches an empty disk, and a lost folder that passes for an empty one, and found no fault. They saw the four tests in `salvage.rs` fail without the spare, and the matching ones
fail without the mending and without the creation of folders. Both changed tests demand what they did, of damage that now has to cover the spare too.
