# `receive` took a payment that the wallet had refunded

Subject: SDKs and the wallet

- **Found by:** an independent tester of a shop's tools (a model).
- **Outcome:** Fixed.
- **Test:** `a_refunded_payment_settles_no_invoice`.
- **Cost:** Receiving a coin needs a complete search if its payment's first coin is spent.

## How it showed

The shop refunded a payment in full, and `receive` then told it to deliver.

## The cause

`receive` never looked at refunds.

## The fix

What the refunds leave must cover what is due. The receipt also spends the coin that a refund would, so a refund cannot slip in between.

Our first fix missed a payment of several coins that are received without an invoice, as a tester of that fix (a model) showed. Each coin was compared with all that the refunds had left, and an unspent one prompted no search.
Coins that were received now count against what is left, and the wallet searches whenever the payment's first coin is spent. The test is `of_a_payments_coins_no_more_are_received_than_its_refunds_leave`.
