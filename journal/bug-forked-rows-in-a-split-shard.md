# A losing fork's payments counted in shards that the true history had split off

- **Outcome:** Fixed.
- **Test:** `a_node_that_has_applied_a_losing_history_serves_no_shard_that_the_winner_split_off`, with the planted bug `share-forked-history`.
- **Cost:** Such a node stops those shards' replicas too, so they have one replica fewer until it is started empty.

## How it showed

The independent checker vouched for a clone while shards split. The losing side told nobody of its entries, but one of its followers applied them. That node stopped its replica of the shard, and then took snapshots of
shards that the true history had split from it. Once it led those, two coins were spent twice, and three acked payments never reached the archive.

## The cause

This was inferred from the logs and the code. A node has one history of payments for all its shards. The fork's rows lay in the new shards' ranges, with serials below their counts, so they counted as accepted there.

## The fix

A new shard's [lineage](../docs/replication.md#marks-when-a-majority-may-have-forgotten) begins with its source's. In every poll, a lane compares the lineages of replicas whose ranges overlap, and stops both if they have forked.
That also covers a source that applies the fork's entries after the snapshot has come. A source that merely lags stops nothing.

The test checks that the replica stops, on bare Raft groups, which have no rows. A lineage does not show a fork within one term, which a leader that is reverted with its memory can make,
nor one that lies more than 512 elections and changes back.
