# `feed --since now` skipped payments that were made after it began

- **Outcome:** Fixed.
- **Test:** `since_now_gives_every_later_payment_to_a_reader_whose_clock_is_ahead`, in Rust for the command and in Python.
- **Cost:** `FeedCursor` has a new field. A reader that is interrupted during its first read of a shard, or reads it from a replica that lags, may also get some earlier payments.

## How it showed

After an outage of a minute, five payments were made once the reader had started, and it printed none.

## The cause

`now` was the reader's clock, and was compared with timestamps. Those follow ledger time, which is behind after an outage.

## The fix

The present is a place in each shard's stream, and not a time. A cursor with `began` leaves out only records that a shard already has when it is first read. From the moment that read reaches the end,
or has to wait for the shard, every payment passes. So a shard without a majority delays no other, and loses nothing when it returns.

The reader's clock still bounds what is left out, so that with right clocks a reader that takes long to connect misses nothing. If ledger time is behind, the present is the moment at which it connects.
