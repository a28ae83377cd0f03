# A provisional replica stopped a first shard that had partly moved

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_provisional_replica_does_not_stop_a_first_shard_that_has_partly_moved`.
- **Cost:** None.

## How it showed

An independent reviewer tried [a replayed split](replayed-split-makes-a-twin.md) with three replicas, of which two had moved away. When the cut healed, the first shard stopped with the alarm of a fork, although it had lost nothing.

## The cause

The third node was a member of both shards, so the first one's leader wrote to its provisional replica. That replica's version had [leapt with its era](lost-move-stops-the-group.md), so it took the leader for a removed member, and told it so.

## The fix

A provisional replica tells nobody that they have been removed. To the first shard it is a silent replica, and it is deleted once that shard has dropped it.

A provisional leader that waited for other nodes also took that for an outage of the archive, and handed over every few seconds. So the alarm that names the shard came and went on each node. It now keeps the lead, and tells its partners when it meets the first shard, so that they can give way.

## Review

An independent reviewer read the fix, and found nothing. The notice to the partners is not passed on, so it cannot circle, and a leader whose round fails still hands over.
