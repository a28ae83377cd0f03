# A losing fork's payments counted in shards that the true history had split off

Subject: Replication, splits and moves

- **Outcome:** Fixed.
- **Test:** `a_node_that_has_applied_a_losing_history_serves_no_shard_that_the_winner_split_off`, with the planted bug `share-forked-history`, and
  `a_node_that_has_applied_a_fork_within_a_term_serves_no_new_shard_even_after_a_restart`.
- **Cost:** Such a node stops those shards' replicas too, so they have one replica fewer until it is started empty.

## How it showed

The independent checker vouched for a clone while shards split. The losing side told nobody of its entries, but one of its followers applied them. That node stopped its replica of the shard, and then took snapshots of
shards that the true history had split from it. Once it led those, two coins were spent twice, and three acked payments never reached the archive.

## The cause

This was inferred from the logs and the code. A node has one history of payments for all its shards. The fork's rows lay in the new shards' ranges, with serials below their counts, so they counted as accepted there.

## The fix

A new shard's [lineage](../retired/replication-without-witnesses.md#marks-when-a-majority-may-have-forgotten) begins with its source's. In every poll, a lane compares the lineages of replicas whose ranges overlap, and stops both if they have forked.
That also covers a source that applies the fork's entries after the snapshot has come. A source that merely lags stops nothing.

A lineage does not show a fork within one term, which a leader that is cloned or reverted with its memory can make. So both also stop if the source has stopped for a fork in any other way.

The tests check that the replica stops, on bare Raft groups. [A later fix](rows-of-a-lost-history.md) keeps a fork's rows from counting even if their node never notices the fork.

## Review

An independent reviewer found that the first fix compared only lineages. A node whose source had stopped for a fork within one term still served the new shard. The second test failed so, and that is now fixed.
They also showed two ways in which a fork's rows count with no split at all, which [have since been fixed](rows-of-a-lost-history.md).

By reading, they found no way for the comparison to stop two sound replicas: a source overlaps a new shard only until it applies the split, and up to there their lineages agree. Shards never merge.
The new rule does stop a sound new shard's replica beside a source that lags and has stopped for a rival. No existing test was changed; the first was moved.

A second reviewer read that new rule, and found no way to a wrong answer. A source remembers across a restart that it has met a fork. So while it overlaps a new shard it stops again before it can rejoin, and the node must be started empty.
