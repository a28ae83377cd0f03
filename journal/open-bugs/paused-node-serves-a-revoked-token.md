# A node that was paused with its clocks answers a revoked token for up to 5 s

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/paused-node-serves-a-revoked-token.py), which is expected to fail.
- **Still open:** A node that was paused with its clocks answers a revoked token for up to 5 s. It gives statuses and the operator's views, and an index may answer too. It reads no payment back.

An independent tester (a model) showed it on real processes.

**Cause.** The lease in `crates/server/node/src/lease.rs` goes by the machine's own clocks. [An earlier fix](../fixed-bugs/paused-node-shows-payments.md) covered only read-backs and the feed.

**A possible fix, not tried.** Ask a shard first, as read-backs do. That costs a round trip.
