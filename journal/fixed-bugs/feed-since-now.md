# `feed --since now` skipped payments that were made after it began

Subject: The feed

- **Outcome:** Fixed.
- **Test:** `since_now_gives_every_later_payment_to_a_reader_whose_clock_is_ahead`, in Rust for the command and in Python, and `a_reader_at_the_present_has_no_complete_time_until_it_has_left_out_all_that_it_will`.
- **Cost:** `FeedCursor` has a new field. A reader whose first read of a shard fails at the node, or comes from a replica that lags, may also get some earlier payments.

## How it showed

After an outage of a minute, five payments were made once the reader had started, and it printed none.

## The cause

`now` was the reader's clock, and was compared with timestamps. Those follow ledger time, which is behind after an outage.

## The fix

The present is a place in each shard's stream, and not a time. A cursor with `began` leaves out only records that a shard already has when it is first read. From the moment that read reaches the end,
or has to wait for the shard, every payment passes. So a shard without a majority delays no other, and loses nothing when it returns.

The reader's clock still bounds what is left out, so that with right clocks a reader that takes long to connect misses nothing. If ledger time is behind, the present is the moment at which it connects.

## Review

An independent reviewer found that the fix held only for a history that fits in one batch. With a longer one, the complete time rose above zero while payments were still being left out, so one that was
made after that sign could be skipped. And only the call knew that the first read was under way, so a reader that reconnected, as the Rust one does to reach the leaders, was given the rest of the history.
The second test showed the latter. By reading, so was a reader that met a split in a spool, or a new epoch.

Now a place has no watermark until its first read has ended, which puts that state into the cursor, and a split does not count as the end of a stream. No test covers the split or the epoch.

A second independent reviewer read the paths for a split, a new epoch and a reconnection. They found no payment that is left out once the complete time is above zero, and none that is given twice. They added no test.
