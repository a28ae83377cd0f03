# After a loss was accepted at former members by mistake, nodes never returned to the true directory

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `nodes_return_to_the_true_directory_after_a_loss_was_accepted_at_former_members`, in the directory's tests.
- **Cost:** Views and reports grow by four bytes.

## How it showed

An independent reviewer followed up a cost of [eras in views](view-with-a-lost-move.md): `--accept-loss` at former members gives them every node's view. In the test their directory then makes a move, and the operator chooses
the true members, as the runbook says. The nodes stayed with the mistaken view and its token.

## The cause

The true members begin an era that is later than their own, and not than the other side's. So both had the same number, and within an era no view is replaced by one that lacks one of its moves.

## The fix

A view also records the version of the membership with which its era began. Between two eras of one number, the one that began at the higher version may replace the other whatever its moves. The true members begin higher, by the changes that the former ones lack.
That only lets their directory serve the node. Peers still take its view only once it has passed the other. A copy from within the same era has the same version, so its moves decide as before.

If the former members have made more changes than the true ones, the true replicas stop again and [begin another era](revived-route-outlasts-its-shard.md). That case was only read.
