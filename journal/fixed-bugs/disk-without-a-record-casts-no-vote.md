# Without witnesses, two disks of three lost acks if one had missed a split

Subject: Restores and audits

- **Outcome:** Fixed, also for disks that 1.2.0 wrote.
- **Test:** `a_disk_that_has_skipped_a_split_counts_for_the_new_shard`, `a_disk_that_has_only_a_later_term_counts_for_the_new_shard`, and the random test `at_any_moment_most_disks_give_all_that_was_committed_and_no_disks_give_anything_else`, which no longer excuses any disk.
- **Cost:** None in time. A disk stores one vote for all its shards, which 1.2.0's `plan` cannot read, so that refuses. Its own votes are still read.

## How it showed

The random test of salvage had found it, and had been [narrowed to pass](annex-needs-witnesses.md#what-the-random-test-found). An independent tester (a model) then showed it on real processes. A node was away during a split, and came back to fetch only the source's snapshot.
The witnesses and the new shard's leader were lost. Though the two other disks were salvaged, 17 to 65 of 200 acks were `maybe_lost`, and rivals for their coins were accepted.

## The cause

A disk voted replica by replica, each for its range. After the snapshot, no replica's range held the new shard. And a replica without a state voted only for a log with an entry of its last term, which no log has if that term's winner logged nothing.

Both rules were there because such a disk "cannot be told from an emptied one". That was wrong. An emptied disk joins under a new node ID, and the records of all replicas are in one outline, which damage takes whole or not at all.

## The fix

[A disk casts one vote,](../../crates/core/multiraft/src/host/salvaged_votes.rs) which is a list of its records. A replica of which it has no record has stored nothing, and supports any log.

A replica that was moved away still casts no vote, but its tombstone proves that the membership which removed it is committed. So the earlier members are not needed then.

We changed the random test first. Without its excuse, the old rule failed seeds 423 and 464 of 500. The new rule passes 0 to 2,499.
Our first script for the second form passed under the old rule too, since its source had not split, and so voted for the whole range. Both scripts now fail under it.
On the tester's schedule all 200 acks are kept, also from disks that 1.2.0's nodes wrote.

| option | why not |
| --- | --- |
| Save an empty record whenever a snapshot shrinks a range | It does nothing for disks that are already written, or for the second form. |
| Let a tombstone vote by the end of the log that it had | The fence may have moved that end. A log of a later term that lacks the removal could also win with it. |
| Never ask for the old members of a finished move | A leader that has not applied the promotion commits with the old members alone, and the new ones cannot know of it. |

## What it gives up

A node that was put back on a backup from before a split, and has since heard of the new shard's term, now votes for any log of that shard. Before, it asked for an entry of that term. A backup with a log of its own has always voted by that log.
It matters only if the leader's disk and the witnesses are lost too, and a deposed leader's disk is salvaged. The manual rules out backups for that reason.
