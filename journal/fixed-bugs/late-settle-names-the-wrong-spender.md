# A Settle that arrived during a replay could get its own payment rejected

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_late_settle_during_a_replay_does_not_name_the_backups_holder_as_the_spender`, in the ledger's tests.
- **Cost:** None, but for one more read at the home when such a coin is offered again.

## How it showed

By reading, in the review of [another fix to the cache of spenders](lost-payment-is-acked-again.md). The test reproduces the shard's wrong reply. We have not shown it on real nodes.

1. A backup of a shard holds a payment's claim on a coin. That claim is later released.
2. A second payment spends the coin and is accepted. Its validator is paused before it sends the Settle.
3. The shard is restored from the backup. The Settle arrives while the shard replays the other shards' spends, and before the old claim is resolved.
4. The second payment is sent again, and is rejected with `spent_or_missing`.

## The cause

A Settle names only its coin, so the leader remembered the claim's holder as the spender. A validator that is told of another spender rejects its payment without asking the home.

## The fix

A leader remembers no spender from a Settle while a replay is under way. The validator then asks the home. By the end of the replay, every coin that an accepted payment has spent is gone or is claimed by that payment.

## Review

A second reviewer read the change and found no fault. It only leaves entries out of a cache, and a validator that is told of no spender asks the home before it rejects a payment.
