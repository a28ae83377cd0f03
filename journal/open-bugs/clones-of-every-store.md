# Clones of every store pass for the archive

- **Outcome:** Shown impossible, if every node and witness that answers uses the clones. Otherwise not fixed.
- **Test:** `nothing_is_dropped_into_clones_of_both_stores`, which is expected to fail.
- **Cost:** None.
- **Still open:** If most nodes mount clones of every store's whole server, they archive into those. Those payments are lost if the clones are then thrown away.

## Why no fix exists

[A copy is told from its original](../fixed-bugs/complete-copies.md#originals) by the inode or ETag, and the time, of one file. A clone keeps those. Suppose that the nodes stop, the servers are cloned, and the nodes start.
Every call then gets the same answer from a clone as from its original. The nodes must use the originals, so they use the clones. A developer (a model) staged that with hard links.

## If a node still has the true stores

It raises `archive_unusable` within seconds, and says that it does not share the others' stores. It could also forbid their uploads. We rejected that: it helps only while that node answers, and one node on a clone would stop all archiving, which leaves every new payment on the disks alone.

If you find such a mistake, keep the clones. The nodes refuse to write on past the gap in the true stores, until the clones' files are copied there.

## A second reader (a model)

The argument holds only if the witnesses use the clones too. Nodes could compare a store's identity with theirs, and a node that dissents could forbid trimming.
