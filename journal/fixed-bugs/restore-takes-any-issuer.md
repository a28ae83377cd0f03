# A restore took any key for the founding issuer

Subject: Assets, issuers and imports

- **Outcome:** Fixed.
- **Test:** `a_restore_refuses_an_issuer_that_did_not_sign_the_first_mints`
- **Cost:** A plan reads one more segment, as a rule.

## How it showed

An independent tester of the operator's tools (a model) flipped a bit in `ledger.json`. The restore passed, and the true issuer could not mint.

## The cause

The key was checked only against rotations and tails.

## The fix

A plan verifies one of the ledger's first mints with it.
