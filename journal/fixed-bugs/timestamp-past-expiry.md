# A payment was accepted with a timestamp past its expiry

Subject: Time and expiry

- **Outcome:** Fixed.
- **Test:** `no_payment_gets_a_timestamp_past_its_expiry`, and the simulator's check of every timestamp.
- **Cost:** Such a payment is answered `expiring` until its home's own time has passed the expiry. So a shard whose time is ahead can now refuse payments at other homes, which is why [its lead is limited](two-clocks-ahead.md).

## How it showed

A shard had no majority for 45 s. Just after its return, it accepted a payment with a timestamp 39 s past its expiry.

## The cause

Expiry is judged by the home's ledger time, which lags after an outage. A timestamp must be above the home's watermark, which a parent on another shard can move to the present.

## The fix

The home refuses a Commit whose timestamp would be past its expiry. The rule is part of the replicated state machine, so it also holds for two Commits of one entry.
The validator asks the home for the status before it says `expiring`, since a deposed leader may refuse a payment that has been decided.

## Changed tests

- `a_parent_from_a_shard_that_is_ahead_moves_the_watermark_and_not_the_ledger_time` had a payment accepted a week past its expiry. Its parent is now 500 s ahead and within the expiry. The assertions are the same.
- The simulator allowed `expiring` only if the ledger time of an input's shard had passed the expiry. It now requires that of the watermark of an input's shard or of the home. No other shard counts.

## Review

An independent reviewer followed the new refusal through the validator, by reading. A Commit that is told `expiring` is aborted at the home before any claim is released, and an accepted payment is recognised first.
The rule reads only replicated state, and `expired` still comes only from the home's own ledger time. They found no double spend, false `expired` or divergence.
The cost is wider than stated: [one payment carries a shard's lead to another](../fixed-bugs/lead-spreads.md).

The changed ledger test is as strict. The simulator's rule for `expiring` allows more than before, but only what the new refusal needs.
