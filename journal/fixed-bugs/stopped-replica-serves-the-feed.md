# A replica that had stopped for another history went on serving the feed

Subject: The feed

- **Outcome:** Fixed.
- **Test:** `a_replica_that_has_stopped_for_a_fork_gives_the_feed_none_of_its_payments` and `the_feed_follows_the_archive_and_not_a_shard_that_contradicts_it`. Both fail without the fix.
- **Cost:** A replica that has just started gives the feed and look-ups nothing from its spool until it has caught up. The reader is served by another replica or by the archive, or is told `unavailable`.

## How it showed

The independent checker had a loss accepted, and then brought back the zone that held the lost history. Its replicas stopped, as they should. A new reader of the feed at that zone was given 386 payments that the ledger had given up.

## The cause

The feed read the released part of any replica's spool. A stopped replica keeps its state, and what it had released.

## The fix

A replica gives its spool only if it leads or has caught up, and does not contradict the archive. Statuses had that rule already. One that has stopped for a fork does not count as caught up.

A replica that is cut off, and has not restarted, cannot know that a loss was accepted. It serves what it had released until it meets its group.

## Review

An independent reviewer found two more readers of such a spool, and brought them under the same rule.

- A shard that had stopped with `archive_mismatch` still served the feed, with watermarks beyond the archived payments that it lacked. A new reader was then told that its cursor was rolled back.
- A look-up of a payment asks for its status first, so it showed no lost payment. But one that both histories had accepted could come with the lost timestamp. This was found by reading, and has no test.

The first form of the test restarted the third node, and passed without the fix, since that node no longer knew what was released. It also failed by chance: that node knew of a start after the backup, and superseded a restored node.
The test now pauses it, and takes the backup without a restart.

A second reviewer, who wrote none of this, saw both tests fail without the fix and pass with it seven times in a row. The new form is as strict: it demands that the feed gives the accepted payment and no other.
