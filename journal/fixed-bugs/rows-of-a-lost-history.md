# A losing fork's payments counted on a node that never noticed the fork

Subject: Replication, splits and moves

- **Outcome:** Fixed.
- **Test:** The six tests in `old_starts/forked_rows.rs` whose names begin `a_row_`, with the planted bug `count-any-author`, the random scripts of `the_rows_that_count_agree_with_the_coins_whatever_follows_a_fork`, and
  `the_rows_of_several_authors_are_kept_apart_in_look_ups_snapshots_and_seals`.
- **Cost:** A row of history takes 48 bytes and not 40, on disk and in a lane's buffer. Rows that a restart or a snapshot writes again are no longer merged with their earlier copies, and stay until the horizon passes them.
  A checkpoint's header has 20 bytes more for each start whose rows are above the horizon. Storage format 15, wire version 21.

## How it showed

An independent reviewer tried to break [the fix for split shards](forked-rows-in-a-split-shard.md), whose entry says what such rows did to a real cluster.

Before the fix, five of the six scripts ended with a replica that said `accepted` of two payments of one coin. In the sixth, the abandoned snapshot, it said `accepted` of payments that its history lacked.

## The cause

A row of history was taken for a fact, and counted once its shard's count had reached its serial. Only a replica that stopped kept a fork's rows from counting, and a node could have the rows with nothing that would stop it:

1. Rows may be durable before the commit index is. After a crash, a fork that lay wholly beyond the saved index is an uncommitted tail, which the true leader replaces.
2. A fork within one term shows only in the hashes of its entries. If the true leader has truncated those, a snapshot replaces the state, and the rows stay.
3. A snapshot's rows are stored as they arrive, stay if the fetch is abandoned, and included those that were newer than its checkpoint. Their entries may never follow, and may then be given up.
4. A learner is deleted without a comparison of lineages, and a damaged replica is dropped. Their rows stay if another replica or a fetch covers the range by the time that it is swept.

## The fix

**A state counts only the rows that it has written itself, and those that came with the checkpoint or the split that it began from.** Each row is stored under an [author](../../crates/core/multiraft/src/authors.rs),
a number that is new for every restored state and every fetch. A state lists its authors, each with its last serial, and its checkpoint saves that list. Look-ups, seals and outgoing snapshots all go by the list.
The receiver of a snapshot stores the rows under the fetch's author, which only the snapshot's own state lists.

So a state's rows are always of the same entries as its coins. That does not depend on releases, marks, eras or noticing a fork, and so holds after an accepted loss too. Nothing has to be deleted in time,
and the checkpoint's one rename puts the coins and the list in place together.

We considered three other ways, and built none of them:

- **Keeping unreleased rows in the shard's state,** as this entry first proposed. An accepted loss gives up released entries too, so it needs a second mechanism for eras.
- **Deleting a range's rows** at a start or a snapshot. During a fetch the old state needs its rows and the new one its own, and the deletion would have to be atomic with the checkpoint.
- **Tagging a row with its term or its leader.** A leader that is cloned with its memory gives both histories the same tag.

## Changed tests

- `a_row_of_a_losing_history_does_not_outlive_its_entry_in_a_crash` and `a_row_of_a_fork_within_a_term_does_not_outlive_a_snapshot` wrote a row themselves, and demanded that the disk lose it or the replica stop.
  The row now stays and does not count. Their successors, `..._does_not_count_after_a_crash` and `..._does_not_count_after_a_snapshot`, make the same faults. A real `ShardState` writes the rows, and they check its answers:
  no second spender, no `accepted` for a lost payment, also after a restart, and the same audit as the leader's once those payments are sent again.
- Every script of `old_starts` now has that state beside its words. Only three new words touch it, and `pear` became one of them, `peach`, in the two scripts on split shards.
- The storage tests name an author for their rows, and one expects 48 bytes a row. The ledger's helper for restarts passes the list of authors on, as a replica does.
- The simulator's step `ledger: history ahead of the coins ignored` is now `history: a look-up found only rows of other states`.

## Review

An independent reviewer looked above all for a true row that no longer counts. They read the paths of a restart, a crash before a checkpoint, both sides of a split, a move, a snapshot, the merging of runs, the horizon,
a replay, and the salvage of a damaged or lost history, and found none. They ran no real processes for it.

- An author comes from a random number of each start and from no file, so a lost or older file cannot bring one back.
- A start lengthens the saved list of authors only if it finishes a checkpoint, so a crash loop adds little or nothing. Each start does write the rows of its log again, and those stay until the horizon passes them.
- The authors that a lane gives to a seal need no test of their own: the simulator checks that each sealed file lists exactly the accepted IDs.

The two successors of the known-bug tests make the same faults, and check answers where the old ones checked the disk. `PayingWords` passes every method of `Words` on, and the helpers of the storage and ledger tests check what they did before.
The simulator's step had become weaker, since any scan that passed over a second copy of a row reached it. It now needs a look-up whose answer the list of authors decides, as the old step did.
