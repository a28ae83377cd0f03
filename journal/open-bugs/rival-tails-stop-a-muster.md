# Abandoning two witnesses does not help a group that was in an election

- **Outcome:** Not fixed.
- **Test:** `abandoning_helps_a_group_that_was_in_an_election`, in the simulator's `witnessed` tests, which is expected to fail.
- **Cost:** None.
- **Still open:** If two witnesses are lost for good while two voters each hold uncommitted entries that the other lacks, `witness abandon` does not revive that shard. It needs a restore.

## The cause

The last witness may have missed a mark, so a leader must have all that any voter holds. In the test nobody has forgotten anything. The old leader has an entry of its own, and the new one has the first entry of a term that it never sealed.
A replica leaves such a first entry out of its answer, but knows only until its next restart that it never sent it.

## A possible cure

Saving that knowledge would cover the test. It would not cover a leader that has sealed, and whose entries have yet to replace the old leader's. For that, an operator would have to state that no replica has forgotten anything.
