# Nothing bounded the number of splits

Subject: Replication, splits and moves

- **Outcome:** Fixed.
- **Test:** `splits_end_before_a_node_has_more_replicas_than_it_can_run`, in the directory's tests.
- **Cost:** A shard on a node with 2,048 replicas grows beyond `split_coins` until nodes are added.

## How it showed

With `split_coins=1`, the planner's model went on splitting past a thousand shards on three nodes. Shards never merge.

## The cause

A split for size looked only at the shard's coins.

## The fix

No split is ordered while one of the shard's nodes has 2,048 replicas, counting the splits under way. We have not run a real node with that many.

## Review

An independent reviewer read the fix, and ran no attack of their own. The count includes splits that are ordered in the same round. It bounds only splits: moves and repairs can still put more replicas on a node.
