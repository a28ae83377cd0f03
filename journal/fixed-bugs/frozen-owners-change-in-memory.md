# A set of frozen owners that had changed in memory was never noticed

Subject: Disks and memory

- **Found by:** a reviewer (a model), by reading.
- **Outcome:** Fixed.
- **Test:** `a_set_that_has_changed_in_memory_reaches_no_checkpoint_and_no_later_set`.
- **Cost:** A pass over the set at each checkpoint, piece by piece, and over each bucket that an order changes. Nothing for each payment. We did not time it.

## How it showed

It has not been seen. Replicas compare their frozen owners by a digest of the orders, so a wrong set passed as "replicas agree", and was copied into checkpoints and snapshots.

## The cause

The digest names how the set came about, so that shards can share it. Nothing covered its contents.

## The fix

Each bucket has a checksum, which is verified whenever its accounts are copied. The node then stops, and starts from a sound checkpoint. The table of coins is guarded in the same way.

Adding the contents to the audit's digest lost: replicas of two builds would differ during an upgrade, and an audit would read 40 MB for each replica.
