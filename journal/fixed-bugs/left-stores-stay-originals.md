# The stores that a restore left behind still counted as originals

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `nothing_is_dropped_into_the_stores_that_a_restore_has_left_behind`.
- **Cost:** Two more reads when a node first uses a store.

A reviewer (a model) suspected it. A restore into new stores begins its epoch in the old ones too, so that no second restore can use them. That declared them [originals](complete-copies.md#originals).
New nodes that were given the old mounts by mistake then dropped payments into stores that the operator was about to throw away.

`restore found` now withdraws the statement, by writing a line into its file, which needs no right to delete. Nodes then treat such a store as a copy, even at their first start. `move-archive` makes it an original again.
