# Without the archive, a process may start unaware of a removal

- **Outcome:** What [the fix for removed machines](../fixed-bugs/removed-node-is-let-in.md) leaves.
- **Test:** `a_witness_without_its_disk_and_the_archive_refuses_a_removed_node` in the cluster tests, which is expected to fail.
- **Still open:** A process whose disk lacks a removal, and which reads no store within 2 s of its start, takes the removed certificate until a node tells it.

A developer (a model) left this gap on purpose. Such a process has nobody but its peers to ask, and cannot tell which of them is removed. If it waited for a store, no process could restart during an outage of the archive. Holding a witness's marks back until several nodes have spoken would narrow the gap, and was not tried.

## A second reader (a model)

A fix is left to try. A process with an empty disk can wait for a store or for most nodes, and one that missed the removal can ask a quorum of witnesses.
