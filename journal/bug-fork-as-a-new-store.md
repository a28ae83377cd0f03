# A fork that the whole panel mounts as one of the stores is believed

- **Outcome:** Not reached.
- **Test:** `a_fork_of_one_store_at_every_node_spoils_no_other_store`, which is expected to fail.
- **Cost:** None.
- **Still open:** If every node of the archive's panel is given, in place of one store, a store that a drill or another cluster from a backup has written to, its sealed files are read and copied to the true store.
  Accepted payments can then be called `expired`. A node that has never known the true store believes such a fork once most of the panel has it.

## How it showed

An independent reviewer made it on purpose, while fixing [the case of a majority](bug-fork-of-one-store.md). The test shows the copied file. The wrong answer follows from the rules for look-ups.

## The cause

The nodes see just what they would if an operator had replaced a lost store. Repair compares only files of one name, and a fork may seal other spans than the true cluster.

## The fix

None yet. Unlike [complete copies](bug-complete-copies.md), this can be detected, since the true store contradicts the fork. Before a replaced store is believed, each sealed file that it alone has could be
compared with all that overlap it in a known store.
