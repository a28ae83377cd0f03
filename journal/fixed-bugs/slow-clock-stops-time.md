# One silent node and one slow clock stopped ledger time

Subject: Time and expiry

- **Outcome:** Fixed.
- **Test:** `with_a_voter_silent_a_slow_clock_does_not_stop_ledger_time`. `with_a_voter_silent_a_fast_clock_does_not_take_ledger_time_ahead` guards against the opposite mistake.
- **Cost:** None.

## How it showed

With one node of three down and one clock set back by an hour, nothing expired and no horizon moved. Hours later, every payment would have been told `expiry_too_far`.

## The cause

Ledger time followed only what a majority of the clocks had reached. Of two clocks, that is the slower.

## The fix

Between two clocks that disagree, ledger time runs on by the leader's monotonic clock, at 0.999 of its pace, and never past the later one.
That does not help a shard which is [already hours behind](slow-clock-after-outage.md).

## Changed tests

The simulator required that most of a shard's voters had read its ledger time, which is the behaviour that stopped it. It now requires that one voter has read it, and that most would have,
had their clocks run on from their readings like the fastest monotonic clock that it simulates.

## Review

An independent reviewer found the simulator's new rule far looser than it had to be. The fastest clock that it simulates runs at five times true speed, so a minute into any run, one fast clock could have taken
ledger time four minutes ahead unnoticed. The rule now uses the highest pace that a clock has really had in that run so far. It is still looser than the first rule, as it must be, since that one forbade the fix.

A second independent reviewer checked that the only fault that makes a clock fast also raises that pace. The rule is stricter than the one that it replaced, and accuses no pace that a run has had.
