# The audit called a sound ledger unbalanced while shards split

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `a_shard_that_has_just_split_leaves_the_audit_unsettled_and_not_unbalanced`.
- **Cost:** None.

An independent tester (a model) ran `audit` under load while shards kept splitting. It failed, with `is_unbalanced`.

The audit takes its shards from the node's view. A shard that had just split answered for its lower part, and the new shard was not asked. That counted neither as unsettled nor as unheard, so the command saw a fault and not a load.

It now counts as unsettled, so the command looks again, and under load turns to the archive. `is_unbalanced` is set only if the answers cover every ID.
