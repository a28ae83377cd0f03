# `restore found` left out files that it could not read, and said "Restored"

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `a_restore_is_not_done_until_the_new_store_has_every_file`, `a_copy_fails_for_a_file_that_no_store_can_read_and_does_not_call_it_damaged`
- **Cost:** One more listing of each store that is given files. A file that is damaged in every old store now stops the copy until it is put back or moved away.

## How it showed

An independent tester of what we assume of stores (a model) throttled the reads of one segment during the copy. Up to 28 of 300 acked payments were then in no new store.

## The cause

The copy went store by store, and left a damaged or absent file "to another store", even if there was none.

## The fix

It goes file by file, over all old stores, and fails if none gives a sound copy. It then lists the new store again. A file that is there with another size is checked, and replaced if it is damaged.
