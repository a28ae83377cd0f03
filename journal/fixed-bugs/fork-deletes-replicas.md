# Replicas were deleted on the word of another history

Subject: Replication, splits and moves

- **Outcome:** Fixed.
- **Test:** `a_revived_shard_with_a_lower_version_does_not_disturb_the_true_one`, `a_revived_shard_with_as_high_a_version_does_not_destroy_the_true_one` and `a_replica_with_entries_that_its_group_has_lost_stops_and_keeps_them`. Each failed without the fix.
  So did `a_replica_that_has_stopped_is_kept_through_restarts`.
- **Cost:** A replica that has stopped stays on its node until an operator acts, and no new replica of that shard can be put there meanwhile. A replica's saved state has one more field.

## How it showed

An independent reviewer let former members revive a shard and make some moves. When [their leader compared memberships](revived-shard-never-stops.md) with a true replica, that replica deleted itself, even if the revived version was the lower one.
A replica that had [stopped to keep the only copy of some payments](fork-panics.md) was likewise deleted as soon as its shard dropped it.

## The cause

Any membership that lacked a replica, and whose version had reached that replica's serial, counted as proof of its removal. That holds only within one history.

## The fix

A membership that is older than the applied one removes nothing. One that is no older, and has a member that the replica's own log has removed or never added, is of another history: the replica stops, and raises the alarm.
A replica that has stopped is neither deleted nor replaced. It saves that fact, which holds until a later start has become current. [The revived shard could still win, until a later fix.](revived-shard-wins.md)

## Review

A second independent reviewer found that the first fix lasted only until a restart: the node then deleted the only copy as soon as it heard of the removal. That is why the stop is now saved.
The same flag refuses a snapshot, which has no test of its own. `true_replicas_that_have_stopped_serve_again_after_a_restart` shows that the flag does not keep true replicas from serving, or from moving afterwards.
By reading, they found no membership of the same history that stops a sound replica, or keeps a removed one. [A replica that hears of its removal first](lost-entries-deleted-unseen.md) was still deleted, until a later fix.

A third reviewer read the saved stop, and found no fault. The saved commit index is never below the checkpoint or beyond the log, and it includes an entry at which the machine stopped, so a restart stops there again.
A restarted replica that is behind its fence may vote, but only for a log that has reached the fence, and it answers no status. A true replica that has stopped, and then needs a snapshot or is dropped, stays stopped until an operator starts its node empty.
