# A wallet took a payment for its own, if the reference was the payer's key

Subject: SDKs and the wallet

- **Found by:** an independent tester of the wallet's fixes (a model). It came with [the fix for own receipts](own-change-settled-an-invoice.md).
- **Outcome:** Fixed in the wallet, for payments that a wallet or an SDK of any release makes.
- **Test:** `an_invoice_can_be_named_by_its_payers_key`.
- **Cost:** A transfer's random nonce has 40 bits, and not 64.

## The cause

A receipt for a coin at an invoice's key has that key as its reference, and no change. A copy that does not know the invoice's name cannot tell the key from a customer's, so `receive` and `refund` refused every payment of that form.

## The fix

The nonce tells them apart. In 1.0.0, receipts have a random one of 64 bits, and other transfers have zero. Transfers now draw theirs below 2^40, and receipts above it.

One receipt of 1.0.0 in 16 million has a small nonce. That matters only if it is of an invoice's key, in a copy that does not know the key.

A payer who chooses a larger nonce herself is still refused, as [the protocol](../../docs/protocol.md) says. The index keeps no nonces, so Python's `Index.refund` still refuses every payment of this form. `wallet refund` pays those back.
