# After a long stall, a shard's claims wait for the archive

- **Outcome:** Not fixed.
- **Test:** `claims_need_no_archive_after_a_longer_stall`, which is expected to fail. `claims_need_no_archive_after_a_stall_that_the_horizons_wait_for` guards the other side.
- **Cost:** None.
- **Still open:** If a shard returns after a stall of over half an hour while no store of the archive answers, the claims that it held last until one does. And a shard that was split off during such a stall, or within a payment's lifetime and the grace before it, keeps its history until the stall ends.

## How it showed

It is the price of [letting the other shards' horizons go on](../fixed-bugs/stalled-shard-stops-horizons.md). Before that, a long stall alone filled every disk, and sound shards refused all payments.
Now it takes a second fault, and holds up only the coins that were claimed when the stall began.

## The cause

Once the home has forgotten a payment, only its sealed file says whether to settle or release a claim. That entry has two designs which would avoid this.

A new shard learns that its source has archived its first payments only from the common target. A message from the source would do too.
