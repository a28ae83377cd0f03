# One cut link still stopped repairs

Subject: Replication, splits and moves

- **Outcome:** Fixed. [A later fix](cut-link-stalls-a-drain.md) covers drains, and a cut node that is slow or has no other leader.
- **Test:** `replicas_are_rebuilt_on_a_node_that_is_cut_from_the_directorys_leader`, in the simulator.
- **Cost:** Such a repair begins about 4 s late, after a handover.

An independent tester of the core (a model) cut the link between the directory's leader and one of six nodes, and killed that node's partner in its zone. None of the dead node's 12 replicas was rebuilt.

There were two causes.

- [A report by a detour](one-cut-link-is-believed.md) counted only while all of the node's replicas took part. But the directory's leader also leads some of those shards, and cannot hear the node there. The earlier test used a validator, which has no replicas. One replica that takes part is now enough.
- A leader that could not reach the only possible new node let the order lapse, again and again. When the same repair lapses twice, it now hands over to another voter.
