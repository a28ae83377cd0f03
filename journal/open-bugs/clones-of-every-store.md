# Clones of every store pass for the archive, if the witnesses use them too

- **Outcome:** Shown impossible if all witnesses use the clones, and not fixed if only two do. [Witnesses that have the true stores now stop the nodes.](../fixed-bugs/nodes-on-clones.md)
- **Test:** `nothing_is_dropped_into_clones_that_the_witnesses_use_too` and `two_witnesses_on_the_same_clones_do_not_outvote_seven`, which are expected to fail.
- **Cost:** None.
- **Still open:** If most nodes mount clones of every store's whole server, and the first two witnesses that agree do so too, or all have been unable to read any of their stores since then, the nodes archive into the clones. So they do for about 10 s if all stores are swapped for clones under running nodes. Those payments are lost if the clones are then thrown away.

## Why no fix exists

[A copy is told from its original](../fixed-bugs/complete-copies.md#originals) by the inode or ETag, and the time, of one file. A clone keeps those. Suppose that every process stops, the servers are cloned, and the processes start.
Every call then gets the same answer from a clone as from its original. The nodes must use the originals, so they use the clones. A developer (a model) staged that with hard links.

The 10 s are the time between two checks. Closing them would have the witnesses read back every upload, which we have not tried.

If you find such a mistake, keep the clones. The nodes refuse to write on past the gap in the true stores, until the clones' files are copied there.

## Two witnesses are enough

An independent tester of the operator's tools (a model) read that the first two witnesses that agree settle a check. With three witnesses that is a majority. With more, two that share the nodes' clones can outvote all the others, and two that have clones of their own can stop the uploads of sound nodes.
The first three that are asked are in different zones, so it takes wrong mounts in two zones, or in one while a witness of another is slow or down. A unit test shows the count. We did not stage it on real processes.

We have tried no fix. A majority of 42 witnesses would take 22 reads where there are now 3, for each node and store, every 10 s. One vote for each zone would be cheap, and would leave the case of two zones.

## Old clones, in the simulator

Seed 91013219 of 6020e4cc failed with "forgets 1800000415, which is not sealed". Two of a shard's three nodes had the same old copies of both stores, which lacked the shard's sealed file, so they rightly refused to seal on.
One was then reverted with its memory, to when it led and had sealed nothing. It wrote that first file again, into the copies. They were now complete for that shard, and the true leader sealed the next step into them.

The simulator leaves out the nodes' and witnesses' checks of their stores, which stand before every seal. On real processes this takes the conditions above as well. We know that from reading, and did not stage it.
