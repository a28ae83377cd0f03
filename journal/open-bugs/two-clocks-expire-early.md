# Two wrong clocks of six expire payments early

- **Outcome:** Not tried yet.
- **Test:** `test_two_clocks_expire_early` in `scenes/`, which is expected to fail.
- **Still open:** If two nodes' clocks are ahead, a payment can expire, and a time lock open, up to 10 s early.

An independent tester of the core (a model) stepped two clocks 20 s ahead. A shop's capture expired 7.8 s before its deadline, and the buyer's reclaim was accepted. The voters' median may go `CLOCK_TOLERANCE` past the median of all six clocks (`lane/src/clocks.rs`).
