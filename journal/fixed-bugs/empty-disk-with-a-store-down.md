# A node with an empty disk exits while one store is unmounted

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `a_node_with_an_empty_disk_starts_while_either_store_is_unmounted`, in the cluster tests.
- **Cost:** A mistyped path of one store now gives an alarm, and not a refusal, if another store opens.

## The cause

A node refused any missing store that its data directory did not name, to catch a wrong setting at once. A node that has lost its disk names none.
So two faults that should each cost only time kept it down until the store was back. The independent check of the promises found this.

## The fix

A missing store is an outage if another opens as this ledger's. As after any outage, it is used only once the panel has confirmed it.
A store that is damaged or another ledger's is still refused, and so is a missing one if no other opens.

The test of the refusal had one store missing beside a good one, which is the case that changed. It now has both missing, and also tries a mirror of another ledger.
