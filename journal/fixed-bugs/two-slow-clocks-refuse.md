# Two slow clocks of six got every payment refused

Subject: Time and expiry

- **Outcome:** Fixed.
- **Test:** `two_slow_clocks_of_six_neither_refuse_payments_nor_stop_ledger_time`, in the simulator.
- **Cost:** None.

An independent tester of the core (a model) stepped two nodes' clocks two hours back. Ledger time stood still, and once it was nearly `max_lifetime_s` behind, every ordinary payment got `expiry_too_far`.
The present was the voters' median, and the median of all six clocks served only as an upper bound.

That median is now a lower bound of the present too. And ledger time runs on by the leader's monotonic clock while most of the clocks that are heard, and one voter's, are ahead of it.

It still hurries only towards what most voters' clocks have reached. So what it loses in an election or an outage is made up once those are corrected, and payments expire that much later until then.
