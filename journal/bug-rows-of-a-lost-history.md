# A losing fork's payments count on a node that never notices the fork

- **Outcome:** Not reached.
- **Test:** `a_row_of_a_losing_history_does_not_outlive_its_entry_in_a_crash` and `a_row_of_a_fork_within_a_term_does_not_outlive_a_snapshot`, which are expected to fail.
- **Cost:** None.
- **Still open:** After a false vouch, an accepted loss, or a leader that was cloned with its memory, a node may keep the losing history's payments without noticing the fork: if it crashes before it has recorded that they were committed,
  or if it then takes a snapshot. It later takes them for accepted, so a status can be wrong, a coin can be spent twice, and an acked payment can be lost.

## How it showed

An independent reviewer tried to break [the fix for split shards](bug-forked-rows-in-a-split-shard.md), whose entry says what such rows did to a real cluster. The tests run on bare Raft groups and write the row themselves.
They show that it stays on a node that follows the true history, and not the wrong answers that follow.

## The cause

A row of history is taken for a fact, and counts once its shard's count has reached its serial. Only a replica that stops keeps a fork's rows from counting, and a node can have the rows with nothing that would stop it:

1. Rows may be durable before the commit index is. After a crash, a fork that lay wholly beyond the saved index is an uncommitted tail, which the true leader replaces.
2. A fork within one term shows only in the hashes of its entries. If the true leader has truncated those, a snapshot replaces the state, and the rows stay.

The reviewer found these by reading, and did not test them:

3. A snapshot's rows are stored as they arrive, stay if the fetch is abandoned, and include those that are newer than its checkpoint. Their entries may never follow, and may then be given up.
4. A learner is deleted without a comparison of lineages, and a damaged replica is dropped. Their rows stay if another replica or a fetch covers the range by the time that it is swept.

## A fix to try

Keep the rows of unreleased entries in the shard's own state, and in its checkpoints, and move them to the node's history on release. That ends every case but those of an accepted loss, which gives up released entries.
For those, the first entry of an era must delete the range's rows above the shard's count, and so must a snapshot that passes that entry. Both change the path of every payment or a stored format.
