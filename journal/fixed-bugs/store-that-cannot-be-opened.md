# One damaged `epoch.json` stopped all archiving, and kept a new node from starting

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `a_store_that_damage_keeps_from_opening_is_repaired_and_stops_no_node_with_an_empty_disk`
- **Cost:** None.

## How it showed

An independent tester of the operator's tools (a model) flipped a bit in that file of one store, and restarted the nodes. Nothing was archived from then on, and after a power cut nothing was accepted.

## The cause

Nodes repaired only stores that they had opened, and opening reads the file of every epoch. A node that had never used a store also took damage there for a wrong setting.

## The fix

A node that cannot open a store gives it those files from one that it believes, as it does with `archive.json`. Damage counts as an outage at a start.
