# One store that hung kept a witness from looking in the other

Subject: Witnesses

- **Outcome:** Fixed.
- **Test:** `looks_that_hang_in_one_store_leave_the_other_its_say`, in the witness. We did not stage it on real processes.
- **Cost:** A witness makes up to 64 looks at once in each store, and further ones wait for as long as the node does.

An independent tester of our fixes (a model) found it by reading. A witness [looks for the nodes' probes](nodes-on-clones.md), at most 64 at a time, and a look that finds none waits for every store. So a store that hung kept all 64, and the witness then answered "cannot tell". Nodes on clones were not denied, although the witness could read a true store.

Each store now has its own 64. A look waits for its turn, since a sound store that is only busy would otherwise have no say, and the other's "not here" would count against a sound node.
