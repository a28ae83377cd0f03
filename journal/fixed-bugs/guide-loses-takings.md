# A shop that followed the guide could not recover its takings from its key

Subject: SDKs and the wallet

- **Outcome:** Fixed.
- **Test:** The guide's examples, `a_key_alone_or_an_old_backup_finds_its_coins_or_says_that_it_cannot`, `a_shops_token_sees_its_invoices_and_no_other_payments`, `an_invoice_is_taken_once_and_a_request_is_paid_once_and_only_on_its_ledger`, and `the_coins_of_invoice_keys_are_kept_received_and_spent`.
- **Cost:** `wallet address --invoice` needs the cluster, for the ledger's ID. `receive` reads the coin's parent, which needs the archive if the payment is old.

## How it showed

A shop took 599,500 as the guide said, and then lost its database. With its key it could spend nothing. `wallet receive` also succeeded for each of two coins that were paid for one invoice.

## The cause and the fix

Each order's key came from a random name that only the database held. [An invoice is now a reference](../decisions/invoices.md) in a payment to the shop's key.

A second coin for an invoice is kept, since the money is the shop's, but `receive` fails. `tollgate feed` without `--owner` asks for all that its token may see. That is a flag in the request, and not the default,
because `import` would take a narrowed feed for the whole, and mint again.

## Changed tests

`an_invoice_is_settled_only_by_a_coin_that_was_paid_for_it` expects another message for the same two refusals. Its last balance is 251 and not 1, since the wallet now finds a gift of 250 that it never received.
