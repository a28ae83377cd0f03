# A restore without the last rotation's file let the replaced issuer mint

Subject: Assets, issuers and imports

- **Outcome:** Fixed.
- **Test:** `a_restore_survives_the_loss_of_a_rotations_file_and_notices_that_of_its_copy_too`
- **Cost:** Each rotation is written, and read back, twice in each store.

## How it showed

An independent tester of a design review's suspicions (a model) deleted that one file from the surviving store. The plan said "missing none", and the old key minted.

## The cause

Rotations were found by a listing, and nothing names the last one.

## The fix

Each store has a second copy in another folder, which a running cluster also writes for its earlier rotations. Readers ask for the next number by name. The sums of an export carry the latest payment that names its issuer, and a plan refuses if no rotation explains that one.

Numbering rotations in marks and segments would need two new formats. Without that, a rotation is still missed if every store loses both files, and its issuer has never signed a payment.
