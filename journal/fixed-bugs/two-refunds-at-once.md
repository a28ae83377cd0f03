# Two refunds at once exceeded their payment

Subject: SDKs and the wallet

- **Found by:** its developers (models), who only documented it. An independent tester of a shop's tools (a model) then showed it.
- **Outcome:** Fixed.
- **Test:** `two_copies_that_refund_at_once_do_not_exceed_the_payment`, and Python's `test_two_refunds_that_are_made_at_once_are_rivals`.
- **Cost:** See [the decision](../decisions/once-in-the-wallet.md#what-it-costs).

## How it showed

Two copies of a wallet paid 450 back for a payment of 250.

## The cause

Each counted the earlier refunds and then paid, from a coin of its own choice. Python's `Index.refund` did the same.

## The fix

Both spend one coin that all copies choose alike, by [the wallet's rule for doing a thing once](../decisions/once-in-the-wallet.md).
