# A follower began by the clock, and stored nothing after a stop or in an outage

Subject: The feed

- **Outcome:** Fixed.
- **Test:** `a_follower_whose_clock_is_ahead_of_ledger_time_stores_every_payment`, `a_follower_that_restarts_while_the_archive_is_down_goes_on_where_it_was`, `a_follower_says_when_it_is_behind_and_keeps_what_its_store_refused`
- **Cost:** One more write a second while there are payments. A first start reads back 15 minutes, and not one. For a few seconds after a start, payments are stored twice.

## How it showed

An independent tester of the operator's tools (a model) stopped everything for 200 s. The follower then logged "following" and stored nothing, and a restore lost 304 of 352 acks. One that was restarted during an outage of the archive lost 3,088.

## The cause

It kept no cursor, and began at the wall clock less a minute. Timestamps are ledger time, which lags after a stop. And a new cursor begins at the start of each stream, from where only the archive can move it on.

## The fix

It saves, in its own store, a cursor before which every write is confirmed. It logs an alarm when that lags.

We had [rejected a cursor](../decisions/salvage.md#choices) since an old one would leave the present unprotected while it catches up. So a second reader begins at the present, and takes over once the first has reached its beginning.
Having the first catch up with the second instead would read everything twice, and a follower with less than twice the needed speed would never recover. The second reader also gives the ledger time for a first start.

The spools may have passed a saved cursor. What they have trimmed is in every store of the archive, so while that is down, a node moves the follower to the front of its spool. [A split in between](follower-stops-at-a-split.md) took a further fix.

A reader at the present that met an outage of the archive gave up its search, and read the whole history once the archive was back. It now searches again.
