# After a loss has been accepted, a holder that comes back late deletes the lost entries

- **Outcome:** Not reached.
- **Test:** `a_replica_that_was_dropped_before_it_came_back_keeps_the_lost_entries`, which is expected to fail.
- **Cost:** None.
- **Still open:** If a shard has gone on without a replica's entries, after `--accept-loss` or a false vouch, and that replica comes back after the shard has removed it or has trimmed its log, it is deleted or
  overwritten with no alarm. It may have had the only copy of some acked payments, so copy such a disk before starting its node.

## How it showed

An independent reviewer made it on purpose, while reading [the fix for replicas that have stopped](bug-fork-deletes-replicas.md). The test shows the removal. The case of a trimmed log follows from the code.

## The cause

A replica notices another history when a leader's entries contradict its own. One that is told only of its removal, or is offered a snapshot, sees no entries, and looks like any replica that is behind.

## A fix to try

Have the shard log the position at which it accepted a loss, and carry that in its memberships and snapshots. A replica that has committed beyond that position in an earlier term would then stop.
