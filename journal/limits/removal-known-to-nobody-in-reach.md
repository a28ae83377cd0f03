# Without the archive, a process can be misled about a removal by all whom it asks

- **Outcome:** What [the fix for starts without the archive](../fixed-bugs/removal-unknown-without-the-archive.md) leaves.
- **Test:** `two_removed_nodes_cannot_vouch_for_each_other` in the cluster tests, which is expected to fail.
- **Outside the fault model:** A process whose disk lacks a removal, and which reads no store, takes the removed certificate if the peers that it hears first are all removed or unaware too. For a witness that takes two nodes, for a node every witness that answers, and for a node on an empty disk every seed that answers. A node that reaches no witness either takes it too.

Such a process has only its peers, and they look just like a sound cluster during an outage of the archive. Waiting for a store would close the gap. But no process could then restart or be replaced during that outage, through which payments must go on.
