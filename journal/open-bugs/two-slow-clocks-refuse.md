# Two slow clocks of six get every payment refused

- **Outcome:** Not tried yet.
- **Test:** `test_two_slow_clocks_refuse` in `scenes/`, which is expected to fail.
- **Still open:** About 55 minutes after two nodes' clocks step far back, every ordinary payment gets `expiry_too_far`.

An independent tester of the core (a model) showed it with a short lifetime. The present is the voters' median, and the cluster's median serves only as an upper bound (`ledger/src/proposer/timekeeper.rs`).
