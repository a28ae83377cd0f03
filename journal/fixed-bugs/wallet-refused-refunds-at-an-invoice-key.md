# The wallet could no longer refund two kinds of sale at an invoice's key

Subject: SDKs and the wallet

- **Found by:** an independent tester (a model), in [the fix that hands a sale over](refund-from-an-invoice-key.md). No release had it.
- **Outcome:** Fixed.
- **Test:** `a_sale_to_an_invoices_key_and_the_main_key_is_refunded_in_full` and `an_index_from_an_export_serves_the_refund_of_an_earlier_sale_at_an_invoices_key`, in `wallet::invoice_keys`.
- **Cost:** A refund of more than is left at the main key catches up with the index once or twice more. It was not timed. Our first version did so three more times, and missed the tester's deadline of 12 s.

## How it showed

1. A sale paid 100 to an invoice's key and 50 to the main key. After `receive`, only 50 could be refunded, and the wallet asked for more until its deadline.
2. With an index from an export, a folder that had read that far could not refund an earlier sale at an invoice's key.

## The cause

The index allows the main key only what that was paid, and the invoice's key nothing once its coin is moved. And an index from an export lists no earlier refund of the invoice's key, which the wallet had begun to ask for.

## The fix

1. If the amount is more than the main key was paid, or the index refuses it, the wallet takes the sale over, and asks for a body of all that is left at the main key. That keeps other programs out. It counts the refunds again, and its stand-in pays the whole amount.
2. Such an index still counts the earlier refunds. It now says `sale_moved` only for an amount that the key's own refunds leave. The wallet asks for all that the key was paid, so that answer shows that the key has refunded nothing.

If the key has refunded some, the wallet needs an index with the whole feed. So does `receive` of a coin from before the export, which cannot ask in this way before it has moved the coin. 1.2.0 went on in both cases, without counting those refunds.
