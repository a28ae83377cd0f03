# The stores that a restore had left behind could found a second cluster

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `the_stores_that_a_restore_has_left_behind_found_no_second_cluster`
- **Cost:** To restore from those stores now takes `--nothing-else-survives`, as from any backup.

## How it showed

An independent tester of the operator's tools (a model) restored into two new stores, and later ran the same two commands again. The old cluster was indeed stopped, as the operator stated. A second cluster was founded, and a coin was spent in both.

## The cause

`found` begins the new epoch in the old stores too, so that the old witnesses retire. Only nodes listed an epoch's stores, and no node used those. So they looked like the whole archive of an epoch in which nothing had happened.

## The fix

`found` gives each store that it leaves behind the list of the new ones. A plan must then visit those.
