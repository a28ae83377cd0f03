# A snapshot could replace a released entry unnoticed, in an outage

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_reverted_leader_does_not_replace_its_released_entry_by_a_snapshot`, `a_later_leader_does_not_replace_an_applied_entry_of_its_lost_history_by_a_snapshot` and `a_snapshot_that_replaces_a_released_entry_is_remembered_even_through_a_crash`, on bare Raft groups.
- **Cost:** None.

## How it showed

An independent reviewer looked at snapshots, which the model lacks. A releases a payment with C and a round. The archive fails, and A alone is reverted with its memory. It commits a rival with B, and so much more that C needs a snapshot.
C took it, every voter then had the rival, and the shortcut released it.

## The cause

The shortcut relies on C to object, or to remember [what it has given up](elections-in-an-outage.md). It did neither in three cases.

1. A is still the leader of that term. C compared hashes only at the snapshot's last entry, which it did not have.
2. There is a new leader, and C has applied the payment. The two lineages agree, since both have an entry of that term there.
3. There is a new leader, and C crashes once the snapshot is in place. The restart cleared the old log, and did not record its end.

## The fix

A checkpoint has the hash of each entry that it has yet to release. A follower now compares that at its applied entry, or at its last one if that is of the checkpoint's term, and stops if they differ. A restart records the end of a log that it clears.

## Review

A second independent reviewer read the fix for a sound follower that it would stop, and for a history that it would miss, and found neither. They did not run its tests without it.
