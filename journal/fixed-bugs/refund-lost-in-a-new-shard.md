# A wallet repeated a refund that a restore had lost in a new shard

Subject: SDKs and the wallet

- **Found by:** an independent tester of the clients and connectors (a model).
- **Outcome:** Fixed.
- **Test:** `a_copy_waits_for_a_refund_that_was_lost_in_a_shard_that_it_never_saw`.
- **Cost:** None. It needs upgraded nodes.

500 went back for 250. The wallet looked for holes only in the shards that it knew at the cut, and the refund was lost in one that had split off later. It now also waits until every shard has passed [the last lost expiry](python-repeated-a-lost-refund.md), which the nodes name.
