# After a loss had been accepted, a holder that came back late deleted the lost entries

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_replica_that_was_dropped_before_it_came_back_keeps_the_lost_entries`, `a_replica_that_was_dropped_long_after_the_loss_keeps_the_lost_entries`, `a_snapshot_does_not_replace_the_lost_entries`,
  `a_new_replica_on_the_same_node_does_not_replace_the_lost_entries` and `former_members_keep_what_they_accepted_before_they_stopped`.
- **Cost:** A removed voter is deleted one round trip later, and keeps its memory and disk while it reaches no member of its group. One that has missed more than 512 elections and changes of members
  cannot be compared, so it stops and raises the alarm, even if it was only behind.

## How it showed

An independent reviewer made it on purpose, while reading [the fix for replicas that have stopped](fork-deletes-replicas.md). There were three ways: the replica heard of its removal, was offered a snapshot, or was sent a message for
a new replica on its node.

## The cause

A replica noticed another history when a leader's entries contradicted its own. In these cases it saw no entries, and looked like any replica that is behind.

## The fix

A replica gives up its state only for a history whose [lineage](revived-shard-wins.md) contains its own. A snapshot carries its lineage. A removed voter asks the members for theirs, unless it has applied the removal itself.
A learner does not wait, since no entry was committed on its word. At first it did, and the attack `undone-move` showed that one which was cut off then kept its copy.

This needs no record of the loss, so it also covers a false vouch and a revival, which nobody knows to be losses. It protects what the replica has applied. A last entry that it has stored, and did not know to be committed, looks
like any uncommitted tail, and is dropped.

## Review

An independent reviewer read each way in which a replica is deleted or replaced, and found none besides the two that are named above. Nothing tested the rule for a replica that cannot be compared, so they added
`lost_entries_are_kept_when_the_group_no_longer_remembers_the_loss`. Such a replica could be deleted without an alarm if the era is still its own, but that would delete the entries that a false vouch has lost, so the rule stays.
