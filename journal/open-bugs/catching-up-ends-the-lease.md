# While a needed replica catches up over a narrow link, nodes can refuse every token

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/catching-up-ends-the-lease.py), which is expected to fail.
- **Still open:** While a needed replica catches up over a narrow link, nodes can refuse every token. Stops of 23 s and claims of 27 s were seen, and new leaders can lose their shards.

An independent tester (a model) showed it on real processes.

**Cause.** A node serves tokens only under a lease, which needs a read, which needs a heartbeat's answer. `goes_before_backlog` in `crates/core/multiraft/src/message.rs` leaves heartbeats and votes behind the old entries. This explains the failure of `big-snapshot` in [an earlier check](../decisions/the-last-check.md#every-failure), and very likely that of `annex-leader-lost`.

**A possible fix, not tried.** Bound the old entries in flight by the link's measured rate.
