# A snapshot of a lost history replaced entries that were acked during its fetch

Subject: Replication, splits and moves

- **Outcome:** Fixed.
- **Test:** `a_snapshot_does_not_replace_entries_that_were_applied_during_its_fetch`, with the planted bug `install-over-new-entries`,
  and `a_snapshot_does_not_replace_entries_that_were_stored_before_its_offer_and_applied_since`.
- **Cost:** A fetch starts again if the replica is sent entries meanwhile, and still needs a snapshot after them.

## How it showed

We found it by reading, while fixing [the rows of a lost history](rows-of-a-lost-history.md). In the test, a follower begins a fetch and the sender is paused. The shard accepts a loss, and releases an entry with that follower.
The sender wakes and finishes the fetch, and the follower installs the old snapshot over the released entry.

## The cause

A replica compared its lineage with a snapshot's only when it was offered. It takes part in Raft during the fetch, and at the end asked only whether the snapshot had a higher index.

## The fix

A replica abandons its fetch when it appends any entry, which also covers entries that it has acknowledged and not applied, and forks within one term. It compares the lineages again before it installs,
for entries that it had stored before the offer and has applied since.

## Review

An independent reviewer added the second test, which fails without the comparison before the install, and passes with it.

They looked, by reading, for a fetch that is abandoned for ever, and found none. A replica appends only entries that follow on from its log, and a leader that still has those does not need to send it a snapshot.
No existing test was changed.
