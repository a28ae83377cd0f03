# After a long outage, transfers, balances and the wallet can stop until ledger time has caught up

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/transfers-stop-after-an-outage.py), which is expected to fail.
- **Still open:** After a long outage, transfers, balances and the wallet can stop until ledger time has caught up. That takes a ninth of the outage. Plain payments go on.

An independent tester (a model) showed it on real processes.

**Cause.** Each leader begins to catch up by its own start (`doubts_gap` in `crates/core/lane/src/clocks.rs`), at ten times real speed. So a start that is 25 s later becomes a gap of 225 s between shards. The index lets a body expire 30 s after the lowest watermark.

**A possible fix, not tried.** Let a lagging shard jump to a time that another has logged.

**What a reading of the timekeeper added.**

- A jump breaks the rule that [one shard's time never moves another's](../fixed-bugs/lead-spreads.md). It would have to stop at the time that the shard's own clocks have reached (`earliest`), so that it lifts only the limit of speed. It also needs other shards' ledger times to reach each leader, and must be tried against the simulator's wrong clocks.
- Equal shards are not enough. At ten times real speed a body lives for 2 to 3 s, so a signer that takes 3 s still fails. The index must also stretch the lives of bodies and reservations while time runs fast.
