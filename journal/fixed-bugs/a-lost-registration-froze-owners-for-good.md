# A lost registration could leave owners frozen for good

Subject: Assets, issuers and imports

- **Found by:** an independent tester (a model), by reading.
- **Outcome:** Fixed.
- **Test:** `owners_whose_asset_has_lost_its_registration_are_not_frozen_for_good`.
- **Cost:** None.

## How it showed

A restore with `--without-lost-rotation` lost an asset's registration, and kept its orders. The code was then registered again with no freeze authority, so nobody could thaw its owners.

## The cause

A registration did not look at the orders.

## The fix

A node refuses to register a code that has orders, unless it gets an authority.
