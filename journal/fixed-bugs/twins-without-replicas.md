# Twins of a node without replicas both went on

Subject: Replication, splits and moves

- **Outcome:** Fixed.
- **Test:** `the_earlier_twin_of_a_node_without_replicas_exits`, in the cluster tests.
- **Cost:** Such a node calls the other address, for up to 5 s, before it takes its place in the directory back.

An independent tester of the core (a model) copied the disk of a node that only validates, and started both. Neither exited in 40 s. Each told the directory its own address every three seconds, and payments through them waited for up to three.

Only replicas [order the starts of a node](../decisions/twins.md), and this one had none. But the directory orders the announcements of addresses. A process that has seen its own there, and then sees another, calls that one. If a process answers with its ID, it exits with status 3. The tester's script now passes.

A view from the disk does not count as having seen it. Otherwise the original disk would give way to a copy that had started before it.

Twins that start within about a second may not have seen their addresses in time. One of them still exits, but it can be the later. Our first test started them 0.2 s apart, and failed for that reason.
