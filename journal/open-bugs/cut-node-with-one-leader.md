# A node is given up if it is cut from a leader that leads the directory and all its groups

- **Outcome:** What [the fix for cut links](../fixed-bugs/cut-link-stalls-a-drain.md) leaves.
- **Test:** `a_node_keeps_its_replicas_though_that_leader_leads_them_all` in the simulator, which is expected to fail.
- **Still open:** Such a node is shown as down, and after the grace period its replicas are moved to another node of its zone. Payments and other repairs go on.

An independent tester of recent fixes (a model) showed it with one replica for each node.

Followers do not talk to each other, so nothing tells the directory whether the node is cut from that one leader or from every other zone. If it were believed, a node of the second kind would keep replicas that count for nothing, which is [the worse bug](../fixed-bugs/one-cut-link-is-believed.md). The planner could find out by moving a leadership. We have not built that.
