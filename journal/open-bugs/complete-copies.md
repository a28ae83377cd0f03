# Records are lost if all nodes mount complete copies of every store, and those are thrown away

- **Outcome:** Shown impossible.
- **Test:** `all_nodes_together_drop_nothing_into_complete_copies_of_both_stores`, which is expected to fail.
- **Cost:** None.
- **Still open:** If the five nodes of the archive's panel all mount up-to-date copies of every store, that counts as a move of the archive, and discarding the copies loses what was written to them.
  With clones of whole file systems, or for a node that has never known the true stores, a majority of them is enough. If such a copy is a fork, accepted payments can be called `expired`.

## How it showed

We made it on purpose, while fixing [the other ways of trimming into a copy](../fixed-bugs/trimming-into-copies.md).

## The cause

To move the archive, an operator copies every store and points every node at the copies. That is exactly this fault, so no node can observe a difference. A cluster that refused one would refuse the other,
unless the operator had to announce each move, and that would only turn the fault into a mistaken announcement. The copies are then the archive, and throwing them away is the loss of every store.

A clone of a whole file system keeps its inodes, so a node cannot tell that its store has been replaced at all. For such clones of every store a majority of the panel is enough. We did not test that.

Afterwards the nodes find that the old stores lack their last files, trim nothing more, and raise an alarm.

## Review

An independent reviewer agrees for the whole panel: the nodes observe nothing that differs from a move, unless moves must be announced. The argument does not show that a majority must be enough for clones.
Nor does it cover a node that has never known the true stores, for which a majority of the panel is enough as well. They found that by reading, and did not test it.
