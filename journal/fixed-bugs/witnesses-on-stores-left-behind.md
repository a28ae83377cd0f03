# Witnesses used stores that a restore had left behind, and then stopped the cluster

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `a_witness_begins_no_copy_in_a_store_that_a_restore_left_behind_unless_another_is_an_original`.
- **Cost:** Two more calls to a store in which a witness finds no copy. A restored cluster whose witnesses have only the old stores takes no payment until they get the new ones.

An independent tester of our fixes (a model) restored into new stores, and started every process on the old mounts. After a restart on the right ones, the cluster stayed stopped, and `witness abandon` and `give-up-store` refused.

Nodes refuse stores that were left behind, but witnesses never asked. Each wrote its first copy there, and so dropped its note that it had none. On the true stores it then took the lack of a copy for a loss.

A witness now treats such a store as down, and logs why, if it has no copy there and none of its stores is an original. That is the nodes' rule. The old cluster's witnesses still find the next epoch there, and retire.
