# If one shard is far wider than the others, all transfers stall for seconds at a time

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/unequal-shards-stall-transfers.py), which is expected to fail.
- **Still open:** If one shard is far wider than the others, all transfers stall for seconds at a time. It showed at 100 transfers a second.

An independent tester (a model) showed it on real processes.

**Cause.** `Pace::count` in `crates/tools/index/src/transfers/pace.rs` allows reservations by the number of shards, but keys fall on shards by their ranges.

**A possible fix, not tried.** Pace by the widest shard's share.
