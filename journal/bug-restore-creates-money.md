# A restore can leave more money than was minted

- **Outcome:** Not reached.
- **Test:** `a_restore_creates_no_money`, which is expected to fail. `an_archived_payment_outlives_a_parent_that_was_not_archived` checks that the audit fails.
- **Cost:** None.
- **Still open:** After `vouch --accept-loss`, a payment that no disk and no store has is lost, normally one of the last 10 s. If an archived payment has spent one of its outputs, the ledger holds that much more than was minted.
  The audit then fails and names the amount, until the lost payment is accepted again, which it cannot be once it has expired or its inputs are spent.

## The cause

Shards upload at different moments, so the archive can hold a payment and lack its parent. [The replay](bug-restore-has-no-way-out.md) keeps every archived payment, and the parent's inputs are free again.

## Fixes to try

No replay can bring back a payment of which there is no copy. It could only undo the children too, which denies more acked payments. But uploads could keep the archive free of orphans: a shard would upload a payment only once
the streams of its parents have reached their timestamps. A parent is earlier than its child, so that cannot deadlock, but one shard that is down would then hold up the others' uploads.
