# A replay missed payments that another shard had yet to archive, and their coins were spent again

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_shard_that_goes_back_alone_waits_for_payments_that_other_shards_have_yet_to_archive`, which spent a coin twice before the fix.
- **Cost:** A replay ends only once every shard has uploaded. That normally takes up to `archive_interval_s` and 5 s more, and lasts for as long as any shard is down. After a stop of over an hour it also waits while another
  restored shard is busy and has not caught up with the clock. The log has one more kind of write.

## How it showed

An independent reviewer put one node of two back on an old disk, and accepted the loss. A payment whose home was on the other node had spent one of its coins, and was still in that home's spool. After the replay the coin was accepted
a second time, although no payment had been lost. An outage of the archive makes this likely, since the replay then races the other shards' backlogs.

## The cause

[The replay](restore-has-no-way-out.md) took the present end of each stream for all that its shard had accepted.

## The fix

A shard reads each stream until its watermark shows that it holds everything from before the replay. Shards that replay at once would wait for each other, so each moves its ledger time and uploads again
as soon as its own stream is done. It still answers nothing until the end.

After a long stop, restored shards' ledger times are far behind the clock. So a stream that is idle, and thus had an empty spool, need only reach the time to which the reader's own ledger time leapt.

A [fence](replay-trusts-clocks.md) has since replaced this comparison of times, and the long waits with it.

## Review

An independent reviewer read the fix, and ran nothing. They found no cycle of waits: a shard's first pass waits for no other shard, and its uploads wait only for its own entries to be released.
The wait beside a busy shard can be long. Ledger time runs at ten times the clock's speed, so after a stop of a day it can last over two hours, or until that shard has had no payment for one upload.
