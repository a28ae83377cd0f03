# After a restore, a payout said that it had paid nobody, and paid 1,000 payees again

Subject: The index and webhooks

- **Found by:** an independent tester of the index (a model).
- **Outcome:** Fixed.
- **Test:** `disasters::transfers`. With 1.2.0's program it fails at a receipt, and without its receipts it fails here: the key pays a shorter list.
- **Cost:** On a restored ledger, each transfer of an owner who has ever paid a payout of several parts looks up 100 keys, and not one. [The decision](../decisions/payouts-as-a-whole.md#what-it-costs) has the figures.

## How it showed

A restore lost the first part of a payout to 2,000 payees, and kept the second. The payer had the 1,000 that it still owed. The repeat got `insufficient_funds`, with `payees_paid` 0.
The same key then took a list of the second part's payees, and paid them again.

## The cause

The index asked about the first part alone until that was paid, and took an unpaid first part to mean that nothing was paid. Parts lie on different shards, so a restore can keep any of them.

## The fix

A lane now gets the whole payout as one order, and looks up every part's key before it decides anything. Paid parts are not owed, and any paid part keeps the key from another list.
That list may be shorter, so after a restore the keys of all 100 possible parts are looked up, for those owners that have paid a part.

The same mistake made `payees_paid` count only 16 parts beyond the first unpaid one.
