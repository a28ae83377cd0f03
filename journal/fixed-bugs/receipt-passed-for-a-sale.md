# A wallet's receipt passed for a sale, so one sale was refunded twice

Subject: The index and webhooks

- **Found by:** an independent tester of the SDKs (a model), in Python, Go, TypeScript and Java.
- **Outcome:** Fixed.
- **Test:** `a_wallets_receipt_is_no_sale_but_a_payment_that_names_its_payer_is`, and `disasters::transfers`. With 1.2.0's program, both pay the refund.
- **Cost:** It was not timed. A sale is read once, as before.

## How it showed

A customer paid 100 to an invoice's key. The shop's wallet took the invoice, and its receipt moved the coin to the main key. The wallet refunded the sale. An SDK then refunded the one income that `history` listed, and the customer had 200.

## The cause

The main key owns no input of such a receipt, so the index took it for a payment from others. The wallet and Python's `Index.refund` each had a rule against that, and the index had none.

## The fix

The wallet's rule is now `Payment::is_receipt_of`, and `paid_to` counts a receipt as nothing. So the index answers `no_such_sale`, and its route `payer` names nobody. Python's copy is gone.

That copy went by the reference alone, so it also refused a customer who gave her own key as the reference. Its test used such a payment, and now uses a receipt's nonce.
