# The console called an unspent coin spent, and an owner of euros empty

Subject: Operations

- **Found by:** an independent tester (a model), in a trial as a new user.
- **Outcome:** Fixed.
- **Test:** `test_every_amount_is_shown_in_its_own_asset`, in Chromium.
- **Cost:** An address takes one more request, and one for each asset that it has held. A coin that is typed in costs a read of its parent.

## How it showed

A click on a fresh mint of 8000 EUR said "spent or missing". An owner of euros and dollars had "balance 0", and an exchange listed its amounts with no asset.

## The cause

The console did not decode the assets of version 2, and so asked about the founding asset. Its test had no other.

## The fix

It decodes them, asks with the coin's own asset, and lists each asset that an owner has held. The supply labels the founding asset, and says that the audit checks only all assets together.
