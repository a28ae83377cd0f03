# Drained nodes that were switched off kept a restarted cluster from accepting payments

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `drained_nodes_that_are_switched_off_hold_up_neither_payments_nor_uploads`.
- **Cost:** A drained node can no longer object when all the others mount copies of the stores.

## How it showed

An independent tester of storage (a model) added three nodes, drained the three old ones and switched them off. After a clean stop and start, every payment got `no_majority`.

## The cause

The old nodes were still most of the panel, so no store was confirmed. A shard whose witnesses had restarted waited for a confirmed store.

## The fix

That [check](../decisions/stream-as-second-line.md) asks no other node now. And a node that is draining and holds no replica has no say about the stores, so uploads go on too.
