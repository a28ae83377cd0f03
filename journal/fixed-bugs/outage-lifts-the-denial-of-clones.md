# One true store that was away lifted the witnesses' denial of clones

Subject: The archive

- **Outcome:** Fixed, in format 26.
- **Test:** `nothing_is_dropped_into_clones_while_the_true_stores_are_away`, `one_true_store_is_enough_to_expose_clones` and `only_two_witnesses_that_see_a_probe_lift_a_denial`.
- **Cost:** A node that has been denied archives again only once two witnesses see its probe. Witnesses that can read one store, and that one a copy, now stop uploads too.

An independent tester of our fixes (a model) mounted clones at every node, and [the witnesses stopped the uploads](nodes-on-clones.md). It then took one true store away for 8 s. The nodes trimmed their spools, and the records of 60 acked payments went with the clones.

## The cause

A witness answered "cannot tell" if any of its stores failed. The node counted no witness against it and none for it, and took that tie for "not denied". A restart forgot the denial too.

## The fix

- A witness answers by the stores that it can read. A node that shares both is still seen in the one that works.
- A tie, or no answer, leaves a store's last verdict as it was.
- A denial ends only when two witnesses see a probe. One is too few, since it may be on the clones while the others cannot tell.
- The empty file `archive-denied` in the data directory keeps the denial through a restart.

We first denied a node whose probe was missed in one store and seen in none. `the_last_original_is_replaced_only_once_…` then never archived: one store had been missed before the move, and afterwards no witness could tell. So a denial still takes every store.

A node that has never been denied still writes if no witness can read any store, since that is how witnesses look after a move of the archive. [The open entry](../limits/clones-of-every-store.md) has that case.
