# A revived shard that has made more moves than the true one goes on serving

- **Outcome:** Not reached.
- **Test:** `a_revived_shard_with_a_higher_version_stops_too`, which is expected to fail.
- **Cost:** None.
- **Still open:** If the marks are lost, and former members revive a shard and change its members more often than the true shard has, the revived one goes on when the two meet, and coins can be spent twice. The true replicas stop. They are deleted if the revived shard has replaced every member that they know to be gone.

## The cause

The higher version wins, and a membership says nothing of the history that made it. The true replicas can [usually see that it is another one](bug-fork-deletes-replicas.md).

## A fix to try

Put a hash of all earlier changes in each membership, so that both sides can tell a fork from a delay.
