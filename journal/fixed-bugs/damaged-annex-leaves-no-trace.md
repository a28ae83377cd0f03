# A damaged annex left no trace, so a plan showed no doubt

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `a_disk_whose_annex_was_damaged_vouches_for_no_end_until_it_has_caught_up`, `a_replica_that_has_lost_entries_needs_one_of_their_term_and_vouches_only_for_a_later_term`
- **Cost:** None. The record is one that format 27 has already.

## How it showed

An independent tester (a model) damaged a sector of an annex, restarted its node, and then lost the leader's disk and the witnesses. Both holders had lost the 8 acks, so no fix can keep them. But the plan reported nothing as `unproved`, so by the manual none was lost.

## The cause

A start deleted the record of an annex that had no entries, and the disk then voted as if it had never had one.

The plan had two more blind spots. It counted only the payments that it left out, so it was silent if the salvaged disks had none. And a replica whose log was damaged votes for any log with an entry of its last term. That is safe, but does not prove that the log has that term's last acks.

## The fix

The record stays until the replica has caught up, or has begun another annex. The election now tells a log that is safe to take from one that is proved to have every ack, and the plan counts the shards that have no such log.

## What cannot be seen

A disk on which 1.2.0 has already deleted the record looks like one that never had an annex. A replica whose log was damaged counts as sound again once it has a snapshot, a moment before it has the entries after that.
