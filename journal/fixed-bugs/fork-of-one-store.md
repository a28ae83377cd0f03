# A fork in place of one store was believed, and its files were copied into the true store

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `a_fork_of_one_store_at_two_nodes_of_three_answers_nothing_and_spoils_no_other_store`, `a_fork_of_one_store_at_every_node_is_believed_only_once_it_has_no_file_of_its_own`
  and `what_was_read_while_a_fork_was_mounted_for_a_moment_is_forgotten`.
- **Cost:** A store that has been replaced is not read, or restored from, until the whole panel has been up with it and it has been filled. Each node lists all of both stores for that.
  A file that only the new store has must be copied by hand.

## How it showed

An independent reviewer gave two nodes of three a fork as their first store, beside the true second one. The fork had sealed a long span without an accepted mint. Within seconds the true store had that file too, as it did with the fork at all three,
and the nodes on the fork called the mint `expired`.

## The cause

The panel, or most of it, could confirm a replaced store while the node had another that it knew. That is safe for writes, which reach both. But reads take any store, and repair copies whatever one store lacks.

A node also kept the listings that it had read from a fork, if the true store was back before its next check. Look-ups then failed on a file that the true store never had.

## The fix

Such a store is only written to, until the whole panel sees the node's probe in it and a comparison finds no file in it that a known store lacks or has in another size.
A call that finds its directory exchanged clears that store's caches.
A node that knows none of its stores has nothing to compare them with. That case belongs to [complete copies](complete-copies.md).

## Review

A second independent reviewer read the fix, and found no way to have a replaced store read early. A store that is only written to still gives marks, so a fork's higher marks could delay a rejoin, but nothing worse.
A fork whose files all have the names and sizes of true ones passes the comparison. They did not test either. A reboot does not make a store look replaced, but a remount with new inodes does, and
[one dead node of the panel then makes the node wait](../open-bugs/dead-panel-nodes.md). The test that was expected to fail for the whole panel has been replaced by a stricter one, which passes.
