# Without a complete search, `receive` took a payment that another program had refunded

Subject: SDKs and the wallet

- **Found by:** an independent tester of the wallet's fixes (a model).
- **Outcome:** Fixed.
- **Test:** `nothing_is_received_while_another_programs_refund_may_be_out_of_sight`, `a_coin_that_cannot_be_received_yet_can_be_spent_and_is_received_later` and `a_copy_receives_no_coin_that_an_earlier_release_has_refunded_from_another`.
- **Cost:** Every `receive` [needs a search that reaches the present](../open-bugs/wallet-needs-the-index.md), and so the `feed` scope and every shard. That takes back half of [an earlier fix](wallet-stopped-by-an-outage.md).

## The cause

`receive` took an unspent anchor as proof that there was no refund. But Python's client of 1.0.0, or any program that sets the reference itself, may refund from other coins. So while the feed was down or far ahead, a shop delivered for money that it had paid back.

## The fix

`receive` and `refund` share one search, which must be complete. Without `--invoice`, a `receive` that says "not known" still keeps the coin, so a wallet that lacks the feed can spend what it is told of.

Checking that all known coins are unspent would not do. The test's refund spends a coin that the folder has never heard of.
