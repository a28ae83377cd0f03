# A silent connection, or a long `--keep`, stopped the follower

Subject: The feed

- **Outcome:** Fixed.
- **Test:** `a_write_that_meets_a_silent_connection_is_made_again_on_a_new_one`, `deleting_lists_little_more_than_is_old_and_keeps_what_was_just_written`
- **Cost:** A write that takes over a second is made up to three times at once.

## How it showed

An independent tester of what we assume of stores (a model) silenced the follower's connection. One write hung for 30 s, and a restore lost the 50 payments that descended from it. With `--keep 48h` and no fault, the follower stored nothing after 450 s.

## The cause

The write waited for the usual time limit. And a listing of every file began each 30 s, whether or not the last had ended, in one of the 16 places for writes.

## The fix

A late write is repeated on a new connection, as reads already were. Deleting is a task of its own, which goes page by page, and in a bucket stops at the first page with nothing old.

A file must now be old by its store's clock too. Ledger time runs up to ten times as fast after a stop, so 15 minutes of it could be 90 s.
