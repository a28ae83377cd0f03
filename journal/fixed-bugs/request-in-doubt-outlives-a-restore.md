# After a restore, a request that was in doubt could be paid twice

Subject: SDKs and the wallet

- **Found by:** a reviewer (a model), by reading. It was then shown on real processes.
- **Outcome:** Fixed. 1.2.0 has it.
- **Test:** `a_request_in_doubt_that_outlives_the_wait_after_a_restore_is_not_paid_twice`.

A payment spent the wallet's anchor and left no change, so another coin became the anchor. The wallet paid a request from that coin, and was left in doubt. A restore lost the first payment, which put the old anchor back. A backup of the wallet waited as it should, and paid the request from there. The two payments were no rivals, so `resume` in the first copy then paid it again.

**Cause.** Copies wait for the lost payments' last expiry plus the new cluster's `max_lifetime_s`. A payment that was only in doubt can expire later than that.

**Fix.** The folder notes the epoch in which it decided to pay a request, or a refund from the anchor. In a later epoch it sends that payment only if the ledger has it, may have lost it, or has passed its expiry. Copies know of the first kind, and wait for the second. A call with a long deadline looks at the epoch every 15 s.

**A wrong guess.** We first meant to carry the old cluster's setting through the restore. No setting bounds the expiry, though: a payment that is too far ahead is told `too_early`, stays in doubt, and is accepted later. The test has the same setting on both sides.

**Cost.** One more round trip for each such payment. One that is in doubt across a restore holds up its asset until it expires, five minutes after it was signed by default. A payment that 1.2.0 left in doubt has no epoch noted, and is sent as before.

**Elsewhere, by reading.** The index's bodies, and the wallet's stand-ins for them, expire within 30 s, and it waits 40. `import` goes by the holes themselves, and not by that setting.
