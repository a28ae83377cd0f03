# `receive` took a payment that the wallet had refunded

- **Found by:** an independent tester of a shop's tools (a model).
- **Outcome:** Fixed.
- **Test:** `a_refunded_payment_settles_no_invoice`.
- **Cost:** Receiving a coin that is already spent needs a complete search.

## How it showed

The shop refunded a payment in full, and `receive` then told it to deliver.

## The cause

`receive` never looked at refunds.

## The fix

What the refunds leave must cover what is due. The receipt also spends the coin that a refund would, so a refund cannot slip in between.
