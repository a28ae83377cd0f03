# On a restored or upgraded ledger, a wallet's long search never ended

Subject: SDKs and the wallet

- **Found by:** an independent tester of a shop's tools (a model).
- **Outcome:** Fixed.
- **Test:** `a_search_that_had_not_passed_the_cut_goes_on_into_the_next_epoch`.
- **Cost:** None.

## How it showed

Twenty calls of `balance` each said that the next would go on, and every fifth began again.

## The cause

The search took every change of epoch for a rollback.

## The fix

It goes back only if the feed refuses its cursor.
