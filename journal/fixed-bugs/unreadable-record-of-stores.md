# A node that could not read which stores it had used believed a fork

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `a_node_that_cannot_read_which_stores_it_knew_believes_only_those_that_another_does`.
- **Cost:** If the file is damaged at every node, nothing is archived until an operator deletes it. Payments go on.

## How it showed

An independent tester of the design review's suspects (a model) flipped a bit of `archive-checked` at every node, and mounted a store that a clone of the cluster had written to. Within 2 s the clone's segment was copied into the true store.

## The cause

Any error in reading the file counted as a first start, at which a node believes what the panel sees. A write of the file that had failed was also never tried again.

## The fix

Only a file that is absent means a first start. A node whose file is unreadable or malformed uses a store only once a node of the panel believes that very store, and then writes the file anew. A failed write is repeated at the next check.

The file has no checksum, since that would be a new format. Damage that leaves it well formed makes a store look replaced, which is then not believed until it has been compared, unless all look replaced and one is an original.
