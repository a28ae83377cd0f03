# A test's pause of a node took effect late

Subject: Testing

- **Found by:** CI, where `claims_that_are_open_in_a_backup_end_as_they_had_ended_since` failed once: a rival was rejected for a spent coin.
- **Outcome:** The fault was in the tests' tool. `LocalNode::pause` now waits until the process has stopped. The test is unchanged.
- **Test:** that one.

The test pauses a home and then sends payments to it, which must stay undecided. `SIGSTOP` goes to one thread, and the others stop only once that one has had a core.
Lanes go before a node's other threads, so on a busy machine the home could still commit a payment. It had then won its coin, and the rejection of the rival was right.

Thirty plays on two crowded cores did not fail. With the signal sent 1 to 15 ms late, two of 24 plays failed with CI's very message, and most others at an earlier step.
In a small program at a load average of 55, a favoured thread ran for up to 3.5 ms after the signal. We have no trace of the run in CI, so this cause is likely but not proved.
