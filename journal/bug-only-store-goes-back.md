# The only store that answers can go back in time together with one voter

- **Outcome:** Tried and failed.
- **Test:** `a_reverted_leader_releases_no_rival_by_a_store_that_has_gone_back_too`, which is expected to fail.
- **Cost:** None.
- **Still open:** If one store of the archive is put back to an earlier copy while the other is down, and one voter goes back in time too, a payment that a second voter lacked can be lost, and its coins spent again. Bring the other store back before you restore one.

## How it showed

On bare Raft groups, A releases a payment with C and a mark in both stores. A is reverted, the first store loses the mark, and the second goes down. A and B elect a leader, which overwrites C's copy.
Its round passes in the first store, and counts since every voter has the marked entry.

The bare groups have no [register](../docs/replication.md#missing-marks). But that goes back with its store, and rounds do not read it. We did not try this on real nodes, where a store that has been replaced is not believed at once.

## Attempts that failed

We let the voters make up for a store only if none has had an entry overwritten above the released position. The test then passes. But `a_shard_goes_on_with_one_store_after_a_followers_entry_is_overwritten` fails:
a leader's crash can stop its shard for as long as either store is down. That takes two ordinary faults, and the loss takes three of which two are restores, so we did not keep it.
It could be kept once [an ordinary crash overwrites nothing that counts](bug-overwritten-in-an-outage.md).
