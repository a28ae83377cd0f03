# A listing passed off a failure as absence

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `a_file_that_cannot_be_looked_at_is_listed_and_fails_when_it_is_read`, `a_listing_that_is_not_found_has_failed`
- **Cost:** None known. A bucket that does not exist may now be called unreadable, and not missing.

## How it showed

An independent tester of what we assume of stores (a model) flipped one bit in the inode of a rotation's file. A restore did not see the rotation, and the replaced issuer minted. A 404 for a listing's second page made `restore found` leave files out.

## The cause

`object_store` leaves out any local name whose `stat` fails, with any error. And we took a 404 for the end of a listing.

## The fix

We walk directories ourselves. Only "not found" leaves a name out. A file that cannot be looked at is listed, and fails when it is read. Any failure of a bucket's listing is an error.
