# Two wrong clocks of six expired payments early

Subject: Time and expiry

- **Outcome:** Fixed.
- **Test:** `two_clocks_of_six_do_not_take_ledger_time_ahead` in the simulator, and `two_clocks_of_six_are_not_followed_whichever_others_are_silent` in the lane.
- **Cost:** Ledger time may go by a witness's last reply, and so lag by up to 200 ms more. No format has changed.

An independent tester of the core (a model) stepped two nodes' clocks 20 s ahead. A shop's capture expired 7.8 s before its deadline, and the buyer's reclaim was accepted.
Ledger time followed the voters' median, and could go 10 s past the median of all six clocks.

A leader now hurries only to a time that half of all the shard's clocks have reached, with the silent ones counted against it. While most clocks are right, one of that half is.
Dropping the 10 s would not have been enough: the median was of the clocks that are heard, and two wrong ones can be most of those.

Three clocks against three can still gain 10 s, which no promise rules out.
