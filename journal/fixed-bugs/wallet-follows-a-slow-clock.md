# After a restore, one slow clock got every payment of a wallet rejected

Subject: SDKs and the wallet

- **Found by:** an independent tester of the SDKs (a model), with a node that was ten minutes slow.
- **Outcome:** Fixed.
- **Test:** `a_slow_clock_is_found_out_although_a_restore_hides_every_expiry`.
- **Cost:** One look-up after a `maybe_lost` rejection, which takes up to 4 s if its shard is down.

The client learned that a clock is slow only from `expired`, which the ledger never says in a restore's hole. As in [the other SDKs](slow-clock-after-a-restore.md), it now looks up a made-up ID with the rejected expiry, before it chooses the next.
