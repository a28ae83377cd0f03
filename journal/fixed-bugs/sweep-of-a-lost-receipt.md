# A sweep with a lost receipt never ended

Subject: SDKs and the wallet

- **Found by:** an independent tester of a shop's tools (a model).
- **Outcome:** Fixed.
- **Test:** `a_sweep_blames_a_receipt_that_is_lost_for_good`, in Rust and Python.
- **Cost:** One more look-up when a sweep expires.

## How it showed

After a restore had lost one receipt for good, the guide's loop got `SweepExpired` at every expiry, and never swept the receipts behind it.

## The cause

A link waits for an input whose parent is absent, and then expires. The sweep then looked up only its head.

## The fix

It looks up the receipt too, and reports one that is lost for good as a rejection of that input.
