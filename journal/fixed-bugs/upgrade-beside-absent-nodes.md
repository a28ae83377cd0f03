# The upgrade from 657d967a went wrong beside absent nodes

Subject: Upgrades

- **Outcome:** Fixed.
- **Test:** `every_group_begins_with_a_majority_of_running_nodes` and `a_look_does_not_wait_long_for_a_node_that_hangs`.
- **Cost:** If so many nodes are down that no order of them helps, the running ones begin with all the shards.

## How it showed

An independent tester of the operator's tools (a model) upgraded six nodes, of which two that shared no shard were down. The command succeeded, and the directory and half of the shards lay on both. Beside a hung node, it fenced the cluster and then gave up.

## The cause

Teams were formed anew of every active node, up or not. And each look at the old cluster waited 25 s for a hung node, so the looks that must agree did not fit in their 40 s.

## The fix

The command tries fixed orders of the nodes until every group has a majority that was running at the proof. Founding on the running nodes alone is only the last resort, since it can double what one of them must hold.
A look asks all nodes at once, and gives one that the directory finds down a second. The proof never relied on such a node.
