# The upgrade from 657d967a goes wrong beside absent nodes

- **Outcome:** Not tried yet.
- **Test:** `test_upgrade_beside_absent_nodes` in `scenes/`, which is expected to fail.
- **Still open:** It can lay shards on two nodes that are down, which then wait until one starts. Beside a hung node it fences the cluster and gives up, so stop that node and repeat it.

An independent tester of the operator's tools (a model) showed both. `lay_out` forms teams of every active node, up or not. Each look at the old cluster waits for the metrics of every node, so the looks do not fit in the time allowed. Nothing is lost.
