# After a restore, the index first said that a lost payment settles an invoice

Subject: The index and webhooks

- **Outcome:** Fixed.
- **Test:** `lost_payments_leave_the_index_and_count_once_when_they_are_sent_again`.
- **Cost:** `Access` has a new field. A new index of a restored ledger answers 503 until it has read the earlier epochs.

## How it showed

An independent tester of the index (a model) found it. For half a second after its restart on the new cluster, the index answered 200 with a payment that the restore had dropped.

## The cause

It served before a reader had met the cut, and only `wait_for` compared epochs.

## The fix

A node names its epoch whenever it judges a token, which every request needs anyway. No answer comes from a database in an earlier one. Asking a shard at the start would have needed that shard's majority, and would have missed a process that is not restarted.
