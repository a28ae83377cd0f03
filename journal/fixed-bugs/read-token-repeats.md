# A reverted leader could confirm a read by old replies

Subject: Replication, splits and moves

- **Outcome:** Fixed.
- **Test:** `a_reverted_leader_confirms_no_read_by_the_replies_to_one_that_it_has_forgotten`, in the simulator's `witnessed` tests.
- **Cost:** One call for random bytes in each turn of a lane. No format has changed.

A reviewer of the design (a model) found it by reading. A read's tokens came from counters. A leader that was reverted with its memory used them again, and late replies from before the revert then confirmed a new read,
though another leader had committed since. Only TLS stood in the way, by dropping the old connections.

Before each poll a node now gives its lane a number from the kernel, mixed with the wall clock, and the counters skip ahead by that much. The reads of that poll arrived before the number was drawn, so a snapshot in between does no harm.
The tags of audits, of look-ups of records and of last resorts were counters too, and are now drawn in the same way.

It needs the kernel or the wall clock to give another number after a revert. The simulator's other scripts still let a reverted process repeat every token, so they go on testing the guards that need no randomness.
