# A feed follower whose store had filled never deleted a file again

Subject: The feed

- **Found by:** an independent tester of limits (a model).
- **Outcome:** Fixed.
- **Test:** `follower_full_disk::it_deletes_old_files_and_gives_up_old_payments_while_it_cannot_write`.
- **Cost:** After a failed write, each deletion first makes one short call of the feed. Payments that could not be written for longer than `--keep` are left out, where a store that came back used to get them and delete them `--keep` later.

## How it showed

A burst of payments filled the follower's directory. Long after the burst, its oldest file was 220 s old with `--keep 20s`, and it stored nothing new. A restart did not help.

## The cause

It deleted by its stored cursor, which stands still while a write fails. It also wrote a sign of life first, and skipped the deletion if that failed.

## The fix

The deletion no longer depends on that write. After a failed write, the follower asks the feed for the cluster's complete time, and deletes by that.
It also leaves out batches that it would only delete, or the rest of the burst would fill the store again. Ledger time runs fast after a stop, so such a batch must be older than a complete time that the follower saw at least `--keep` ago.

Going by the cluster's time always would be simpler. But a follower whose own reader is stuck would then delete by the word of whatever cluster answers, such as one that was started from backups. So it does that only when it has no other way on.
Going by the wall clock would delete the last payments of a cluster that is gone, which are the ones that it is there for.

In the tester's scene the follower stores new payments again, and has freed its disk (one run).
