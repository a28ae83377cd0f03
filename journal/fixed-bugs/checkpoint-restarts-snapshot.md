# A checkpoint restarted the snapshot that its shard was waiting for

Subject: Replication, splits and moves

- **Outcome:** Fixed.
- **Test:** `a_checkpoint_does_not_restart_an_urgent_snapshot` in the simulator.
- **Cost:** The work of the abandoned checkpoint is lost, and the leader's log is truncated later.

## How it showed

A shard could commit only with a follower that needed a snapshot. The follower had fetched much of it when the leader finished a newer checkpoint, and so had to begin again.

## The cause

A fetch kept the sender from beginning a checkpoint, but not from finishing one that it had begun.

## The fix

A leader abandons its checkpoint when a voter that it waits for asks for a piece. [One copy can still take too long.](../fixed-bugs/claims-wait-for-a-snapshot.md)

## Review

An independent reviewer read the fix and found nothing. The test that first showed the bug measured the wait against 10 s. This one had dropped that, and now checks it again, as well as that the snapshot is not abandoned.
