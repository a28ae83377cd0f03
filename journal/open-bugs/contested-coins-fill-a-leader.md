# Wide payments that are rejected can take 450 MB of a leader's memory

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/contested-coins-fill-a-leader.py), which is expected to fail.
- **Still open:** Wide payments that are rejected can take 450 MB of a leader's memory. On a small or full node, others then get `ledger_full`.

An independent tester (a model) showed it on real processes.

**Cause.** `Contests::mark` in `crates/core/ledger/src/proposer/contest.rs` keeps up to 38 MB for each shard, whatever the node's memory.

**A possible fix, not tried.** Keep a contested coin as a short hash, and bound the sum by `memory_limit`.
