# A fork in place of one store was believed, and its files were copied into the true store

- **Outcome:** Fixed.
- **Test:** `a_fork_of_one_store_at_two_nodes_of_three_answers_nothing_and_spoils_no_other_store` and `what_was_read_while_a_fork_was_mounted_for_a_moment_is_forgotten`.
- **Cost:** A store that has been replaced is not read, or restored from, until the whole panel has been up with it.

## How it showed

An independent reviewer gave two nodes of three a fork as their first store, beside the true second one. The fork had sealed a long span without an accepted mint. Within seconds the true store had that file too,
and a look-up that chooses such a file answers `expired`.

## The cause

A majority of the panel could confirm a replaced store while the node had another that it knew. That is safe for writes, which reach both. But reads take any store, and repair copies whatever one store lacks.

A node also kept the listings that it had read from a fork, if the true store was back before its next check. Look-ups then failed on a file that the true store never had.

## The fix

Such a store is only written to until the whole panel sees the node's probe in it. A call that finds its directory exchanged clears that store's caches.
[A fork that the whole panel mounts](bug-fork-as-a-new-store.md) is still believed.
