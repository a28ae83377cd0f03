# `issuers`, `feed` and `proposal show` printed something wrong

Subject: Operations

- **Found by:** independent testers (models).
- **Outcome:** Fixed.
- **Test:** `a_freeze_holds_in_a_drill_and_after_going_back_in_time`, `a_redemption_is_not_shown_as_its_change`, `a_signer_is_shown_the_transfer_key_that_it_would_use_up`.
- **Cost:** None.

## How it showed

- `issuers` and `audit --offline` dated the rotation that `init` makes in 1970.
- `feed` showed a redemption of 250 as "redeem 1000 CHF to OWNER".
- `proposal show` left out a payment's transfer key, so whoever drafted it could use up one of the payer's keys unseen.

## The cause

That rotation has the time zero. The feed listed outputs, which for a redemption are its change. The key was added to payments after `show` was written.

## The fix

They print "from the founding", the amount that leaves the ledger, and the key.
