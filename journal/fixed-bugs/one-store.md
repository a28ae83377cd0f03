# One lost file of the archive lost acked payments

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `either_store_may_lose_every_file_and_is_filled_again_from_the_other` and `init_refuses_a_single_store_unless_it_is_said_to_be_replicated` on real nodes;
  `what_either_store_has_lost_is_read_from_the_other_and_found_by_comparing_listings` and `a_damaged_file_is_restored_when_it_is_read_back_and_only_from_a_sound_one` in the archive's tests; the simulator's fault `LostArchivedFiles`.
- **Cost:** Twice the storage and the uploads: 80,000 payments took 20.7 MB in each store. Each file is encoded once for each store, which is 0.67 µs a payment more.
  Three nodes spent 2.4 to 3.2 s of CPU on those payments with one store, and 2.7 to 3.5 s with two, on a busy machine. Idle, with uploads every 2 s, each took 5% of a core with one store and 10% with two,
  mostly to read files back. While either store is down nothing is trimmed or sealed, so spools and history grow. `init --archive` and nodes refuse a single store unless it is said to be replicated.

## How it showed

The archive's disk was restored from a backup that was some seconds old, and 200 of 300 acked payments could no longer be read. In the independent checker's run, one deleted
segment lost 150. The nodes raised an alarm, but had nothing to restore from, and in an old ledger their random walk would have taken a twelfth of its age to notice.

## The cause

Nodes drop a record once it is in the archive, and the archive was one store.

## The fix

Every file is written to two or more stores, read from any, and copied to a store that lacks it after a full check. Each node compares the stores' listings for its shards,
about 5,000 names a second, and still reads files back to find damaged rows. A file in which a look-up meets damage is restored in the next round.
Damage that nobody reads waits for the walk, and meanwhile that file has one sound copy. [The archive](../../docs/archive.md#several-stores) has the rules.

With no `archive`, `init` and `up` make two directories beside the nodes' folders. Those share one disk, as the nodes of such a cluster do. A file that every store loses is still lost,
and only the slow walk finds that, unless it is a shard's newest.

## Changed tests

Each of these made its fault in the only store, and now makes it in both. What they assert is unchanged.

- `a_lost_or_damaged_file_raises_an_alarm_until_it_is_restored` is now `a_file_that_is_lost_or_damaged_in_every_store_raises_an_alarm_until_it_is_restored`.
- `the_alarm_of_a_failed_read_ends_when_the_archive_is_back`, and the scenario `old-ledger`.
- `a_restored_cluster_feeds_what_the_cut_keeps_and_refuses_a_cursor_beyond_it` begins its epoch in both stores.
- `payments_reach_s3_as_they_were_sent_and_duckdb_reads_them` is given a mirror, and reads both.

## Review

An independent reviewer read the repair for a way to copy a wrong file, and found one: [a fork's](fork-of-one-store.md). They gave [damage that nobody reads](unread-damage.md) a test.
By their reading, a node that lists more or fewer stores than the others trims nothing wrongly, but may lead shards that then cannot archive. Two paths to one store go unnoticed while it takes over 250 ms to answer.
The changed tests make the same faults in both stores and assert what they did, so they are as strict.
With the repair taken out, `either_store_may_lose_every_file_and_is_filled_again_from_the_other` failed.
