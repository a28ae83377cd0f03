# After a long outage, transfers, balances and the wallet can stop until ledger time has caught up

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/transfers-stop-after-an-outage.py), which is expected to fail.
- **Still open:** After a long outage, transfers, balances and the wallet can stop until ledger time has caught up. That takes a ninth of the outage. Plain payments go on.

An independent tester (a model) showed it on real processes.

**Cause.** Each leader begins to catch up by its own start (`doubts_gap` in `crates/core/lane/src/clocks.rs`), at ten times real speed. So a start that is 25 s later becomes a gap of 225 s between shards. The index lets a body expire 30 s after the lowest watermark.

**A possible fix, not tried.** Let a lagging shard jump to a time that another has logged.
