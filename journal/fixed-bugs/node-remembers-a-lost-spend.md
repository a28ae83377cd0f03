# After an accepted loss, a node that had stayed up rejected an accepted payment

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_node_that_outlives_an_accepted_loss_does_not_reject_a_new_spend_of_the_lost_payments_coin`, on real nodes. Without the fix, it is told `spent_or_missing`.
- **Cost:** A node checks the signatures of rivals for a spent coin again after each second, until the shard has refused one of them. We did not measure that. No format has changed.

## How it showed

By reading, in [the last review](../decisions/last-review.md). A payment was acked, and a rival for its coin was rejected. Its shard then went back to a backup, and the operator accepted the loss, so the coin was unspent again.
A new payment spent it, and was accepted. The node that had seen the rival rejected those same bytes with `spent_or_missing`, which is final.

## The cause

Each node keeps [a cache](../../crates/server/admission/src/spent.rs) of contested coins and their spenders, and rejects further rivals from it without asking any shard. An entry was dropped only after at least 16,384 others had come.
That rested on an accepted payment never being given up, like [the leader's cache](lost-payment-is-acked-again.md). The simulator does not have this cache.

## The fix

An entry counts for one second, which is enough for a burst of rivals. It is dated to the lane's turn before the one that read the shard's reply, so a reply that has waited through a pause of the process is already out of date.
Since lanes [read their own sockets](../decisions/fixed-costs.md), the first turn after a pause may come before that read. So the date is now that of a turn at least 100 ms earlier.

This is a lease, and no proof. A reply is usually milliseconds old, and at most as old as its attempt, which ends within 6 s. The fix relies on it taking longer than that and a second to lose a shard's disks, start others, accept the loss and replay the archive.
No test pauses a node in that moment.

## Review

An independent reviewer read the fix, and found no fault. A reply that is on its way through an accepted loss has the same window with no cache at all, and the cache adds a second to it.
The test now waits until the log has noted the mint's release, where it slept for a second.
