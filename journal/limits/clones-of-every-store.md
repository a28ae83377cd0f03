# Clones of every store pass for the archive, if the witnesses use them too

- **Outcome:** Shown impossible if all witnesses use the clones. [Witnesses that have the true stores stop the nodes,](../fixed-bugs/nodes-on-clones.md) and [each zone has one vote](../decisions/witnesses-read-uploads-back.md).
- **Test:** `nothing_is_dropped_into_clones_that_the_witnesses_use_too`, which is expected to fail.
- **Cost:** None.
- **Outside the fault model:** Most nodes mount clones of every store's whole server. The witnesses of two zones do so too, or those with the true stores have been unable to read any of them since then. The nodes then archive into the clones, and those payments are lost if the clones are thrown away.

A second restore from snapshots of every store is the same fault, if [no old witness can tell of the first](../fixed-bugs/snapshot-passes-for-a-store.md). The snapshots are then just like the stores of a restore that was never finished.

## Why no fix exists

[A copy is told from its original](../fixed-bugs/complete-copies.md#originals) by the inode or ETag, and the time, of one file. A clone keeps those. Suppose that every process stops, the servers are cloned, and the processes start.
Every call then gets the same answer from a clone as from its original. The nodes must use the originals, so they use the clones. A developer (a model) staged that with hard links.

If you find such a mistake, keep the clones. The nodes refuse to write on past the gap in the true stores, until the clones' files are copied there.

## Old clones, in the simulator

Seed 91013219 of 6020e4cc failed with "forgets 1800000415, which is not sealed". Two of a shard's three nodes had the same old copies of both stores, which lacked the shard's sealed file, so they rightly refused to seal on.
One was then reverted with its memory, to when it led and had sealed nothing. It wrote that first file again, into the copies. They were now complete for that shard, and the true leader sealed the next step into them.

The simulator leaves out the nodes' and witnesses' checks of their stores, which stand before every seal. On real processes this takes the conditions above as well. We know that from reading, and did not stage it.
