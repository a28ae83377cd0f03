# Under load, a sound replacement store was called a fork

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `an_upload_that_has_reached_only_the_new_store_so_far_is_no_sign_of_a_fork`
- **Cost:** The alarm about a real fork comes 15 s later. The store is not read meanwhile.

## How it showed

An independent tester of the operator's tools (a model) replaced a bucket while the other took 2 s for each upload. `archive_damaged` stood in 110 of 112 looks, and one node had not passed after two minutes.

## The cause

Uploads go to all stores at once, so at any moment some file had reached only the new one.

## The fix

A comparison looks again for each such file, until 15 s after its listing.
