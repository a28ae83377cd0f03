# A mistyped asset had a balance of 0, and a statement named no asset

Subject: Assets, issuers and imports

- **Found by:** independent testers (models).
- **Outcome:** Fixed.
- **Test:** `index::assets::no_asset_counts_as_another`, which asks every route but the webhooks' with a second asset and an unknown one.
- **Cost:** A process asks a node once for each asset. It refuses an unknown one after a second, in which a node hears of a new registration.

## How it showed

`balance?asset=EURO` gave 0, `payments` an empty list, which means "not paid", and a transfer `insufficient_funds`. A saved `statement.csv` of euros looked like one of the founding asset.

## The cause

The index took any well-formed code for an account. The CSV was older than assets.

## The fix

`balance`, `coins`, `payments`, `payer` and both statements answer `400 unknown_asset`. A transfer gets that code only in place of another refusal, so that a node which is behind cannot have a paid key refused.
The CSV has a column `asset`. It comes last, so the others keep their places.

The test had expected a balance of 0 in an unregistered `USD`. It now registers that asset first.
