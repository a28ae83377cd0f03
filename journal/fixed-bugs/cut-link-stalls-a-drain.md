# One cut link stalled a drain, or the repairs on a slow node

Subject: Replication, splits and moves

- **Outcome:** Fixed, but [a node whose replicas are all led by the directory's leader](../open-bugs/cut-node-with-one-leader.md) can still lose them.
- **Test:** `attacks::cut_links` in the simulator. The three new tests that pass now each failed before.
- **Cost:** A move beside a cut link waits for two orders to lapse, and for a handover. The tester's drain takes 22 s, against 10 s without the cut.

An independent tester of recent fixes (a model) showed three cases that [the last fix](cut-link-stops-repairs.md) had left, each with six nodes and one cut link. Its scripts now pass, in one run each.

| scene | cause | fix |
| --- | --- | --- |
| A leader is cut from the node that is to take a drained one's replicas. Six of 13 were left after two minutes. | A leader handed over only if the lapsed move was a repair. | It does so for any move. It passes over the voter that is to leave, from which the planner would take the leadership again. |
| A slow node is cut from the directory's leader, and its partner in the zone dies. Nothing was rebuilt. | Leaders report a slow voter and a silent one alike, so its reports by the detour did not count. | They also count if a replica names its leader, and its ledger time keeps up with that leader's. |
| The same, with a quick node whose groups are all led by the directory's leader. | No leader hears the node. | Its reports count while another node of its zone is down. |

A follower's word that it has a leader is not enough, since the leader may not hear it. Its ledger time then stops, once the leader stops sending entries.
