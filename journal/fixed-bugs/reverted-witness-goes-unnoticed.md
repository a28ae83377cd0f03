# Running nodes did not notice that a witness was reverted

Subject: Witnesses

- **Outcome:** Fixed, in format 26. [A narrower case](../limits/mark-in-one-store.md#what-remains-with-witnesses) cannot be.
- **Test:** `a_node_that_has_run_on_stops_a_witness_that_was_reverted_with_its_memory` in the witness's tests, and `a_bystander_exposes_a_reverted_witness_beside_an_old_disk` in the simulator's.
- **Cost:** A reverted witness exits, and then counts as one that has restarted. If another of its trio is down, their shards wait for that one.

A reviewer of the design (a model) saw a gap in our proof that a reverted witness beside an old disk can spend a coin twice. The proof needs everything in reach to have forgotten. But every node with a replica
at that trio hears from the witness five times a second, whether or not it holds the lost entry.

A revert breaks every channel that has carried anything since the snapshot. A node now begins each new channel with [a receipt](../../crates/core/witness-rules/src/receipts.rs) for the last reply that it had. If that start of the witness never gave it, the witness exits before it answers.
Its next start is one on an old disk, which the rules for a quorum withstand. A witness may crash at any time, so this adds no state to the model.

One count of all replies would have been simpler. But the forgetful replica's own requests would soon raise it past any receipt, so the witness keeps a number for each asker.
