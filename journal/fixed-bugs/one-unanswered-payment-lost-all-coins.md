# One unanswered payment made the load generator forget all the coins that it had made

Subject: Testing

- **Found by:** our own runs on separate machines.
- **Outcome:** Fixed.
- **Test:** `a_later_run_has_all_the_coins_of_the_payments_that_were_accepted_and_no_others`, in the bench's `planted_faults`.
- **Cost:** A run that leaves a payment unanswered ends with one pass over its coins. It was not timed.

**How it showed.** Twice a resumed run of `gateways` ran out of coins, after about 60 million payments from 100 million. That workload makes more coins than it spends.

**The cause.** If any payment of a thread was undecided at the end, or had expired, the thread forgot every coin that its payments had made, in this run and all before. Only the starting coins were left, and 100 million last for about 46 million payments.
The test shows this. That it is what ended those two runs is inferred from their figures.

**The fix.** It forgets only the outputs of the payments that are undecided or expired. The inputs of an undecided one stay out of use, since it may yet be accepted. After a wrong answer it still forgets all.

We first suspected the file of `--resume`, and then the bound of 20 million remembered coins. The file is whole, and the bound only matters to a machine whose part is larger.
