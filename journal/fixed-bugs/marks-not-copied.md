# A store that replaced another was believed without the marks of dead nodes

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_store_that_replaces_another_has_the_marks_of_dead_nodes_before_it_is_believed`, in the archive's tests.
- **Cost:** Before it believes a new store, each node reads every node's marks from each store once. No format changes.

## How it showed

An independent reviewer [found it by reading](reverted-memory.md#review). In the test a node writes a mark and stays down, and a store is replaced and vetted. A round that reached only that store then found no mark.
Once both stores had been replaced in turn, no store would have had it. A shard on old disks could then serve without acked payments. We did not take it that far on real nodes.

## The cause

Only a node itself wrote its marks, and only when they changed. The comparison of the stores copies permanent files, and files of marks are not among those.

## The fix

Vetting a new store ends by copying into it the marks of every node that has a folder in a known store. Until that has succeeded the store is not believed. Nothing is copied out of a store that may be a fork's.
The copy is a new file in the node's folder, which supersedes none. The node takes it over and deletes it like a file of one of its earlier starts.

## Review

An independent reviewer read the fix. The copy hides no file, its owner deletes it only once another covers it, and a failed copy leaves the store unbelieved. They saw two gaps, and reproduced neither.

- A node with an empty data directory knows no earlier store, so it believes the new one before anybody has vetted it. A read that it leads may then rest on that store alone. Vetting needs the whole panel, so this lasts while one of those is down.
- A store that loses files of marks, and keeps its `archive.json`, does not count as replaced. It gets back only the marks of nodes that run.

Either gives a wrong answer only beside a voter that has forgotten entries, and while the other store is down or slow.
