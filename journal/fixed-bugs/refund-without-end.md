# `wallet refund` paid 1,600 back for a payment of 500

Subject: SDKs and the wallet

- **Found by:** an independent tester of a shop's tools (a model).
- **Outcome:** Fixed.
- **Test:** `refunds_from_the_coins_of_invoice_keys_count_also_if_an_earlier_release_made_them`.
- **Cost:** One more payment for each coin at an invoice's key, when it is first spent.

## How it showed

A wallet of 657d967a has its takings at invoices' own keys. With no fault, it made four refunds of 400 for one payment of 500.

## The cause

`refund` asked the index what the main key had sent, while `pay` also spent the coins of invoices' keys.

## The fix

The wallet first moves such a coin to its main key, by a receipt. Every refund is then in the main key's feed, even for a copy that has only the key. Refunds in the folder's history count too, which covers those that release 1.0.0 made from invoices' keys.

We considered asking about every invoice's key instead. A shop's token does not cover them, and a backup does not know their names. For that reason a refund that 1.0.0 made from such a key may be known only to the folder that made it.
