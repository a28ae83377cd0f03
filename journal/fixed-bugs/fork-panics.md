# Nodes panicked when two histories of a shard met

Subject: Replication, splits and moves

- **Outcome:** Fixed.
- **Test:** `a_cut_from_another_history_stops_a_replica_and_not_its_node` and `a_replica_with_entries_that_its_group_has_lost_stops_and_keeps_them`. The simulator asserts at every step that no replica stops like this.
- **Cost:** A replica that has stopped waits for an operator, and its shard has one replica less meanwhile.

## How it showed

After a false vouch a shard went on without some committed entries. When their true holders came back, those nodes panicked in the spool, and took all their other replicas with them.

## The cause

Raft takes two logs with the same term at one index to be equal, and `raft` acknowledges unseen whatever lies below a follower's commit index. So the holder applied the other history on top of its own, until an entry named a record beyond the end of its spool.

## The fix

[Marks](old-majority.md) refuse that vouch, but `--accept-loss` and [a vouch for a clone](vouched-twin.md) can still make two histories. A replica now stops, alone, if its leader's log contradicts one of its committed entries,
or names a record that its spool lacks. It keeps its data, and the node raises an alarm. Two histories with the same terms are noticed only in the second way, and so not always. That would take a hash of the log.

## Attempts that failed

The first version compared with the entries that had been handed to the disk. Seed 98 of the simulator stopped a sound replica whose newest entries had not been handed over yet.

## Review

An independent reviewer read both conditions for a way to stop a sound replica, and found none. But a stopped replica [was deleted once its shard dropped it](fork-deletes-replicas.md), which is now fixed.
