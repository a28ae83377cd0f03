# Two copies of a wallet took one coin for one invoice

Subject: SDKs and the wallet

- **Found by:** an independent tester of a shop's tools (a model).
- **Outcome:** Fixed.
- **Test:** `two_tills_take_an_invoice_once_whichever_coins_they_are_shown`.
- **Cost:** See [the decision](../decisions/once-in-the-wallet.md#what-it-costs).

## How it showed

The wallet had spent a coin before it was told of it. Two copies then received it within 10 ms, and both succeeded for 10 of 40 invoices.

## The cause

Each copy's receipt spent whichever coin it had, so the two were no rivals. Nor were the receipts for two payments of one invoice.

## The fix

Receipts follow [the wallet's rule for doing a thing once](../decisions/once-in-the-wallet.md).
