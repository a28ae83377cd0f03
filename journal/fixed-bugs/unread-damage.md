# Damaged rows that nobody read stayed damaged for long

Subject: The archive

- **Outcome:** Fixed. [Damage to every store between two reads](../limits/damage-between-reads.md) cannot be.
- **Test:** Those in `tests/archive/scrub.rs` of `tollgate-archive`, above all `each_file_is_read_within_the_limit_whatever_the_size_and_however_often_nodes_restart`.
  The cluster test `an_alarm_lasts_while_files_are_overdue_to_be_read_back`.
- **Cost:** A large archive is read three times in 30 days from each store. A small one is read at five files or 1 MiB a second by each node that leads shards. The archive has a small file for each stream in `scrubs/`, which is
  replaced about once a minute. The setting `archive_read_back_s` is new.

## How it showed

The independent checker flipped a bit in a sealed file of one store. Every answer was right, but the file was still damaged about 70 s later.

## The cause

Listings show names and sizes. A node read rows at 256 KiB a second, and beyond that checked only a file's index, so a busy ledger grew faster than it was read back. The walk began at a random place after each restart, so no file was ever due.

## The fix

Each shard's leader now reads all files of its streams whole, from every store and in the order of their names, and the first shard's leader does so for the sealed files. Earlier epochs are included.
The pace is the work that is left divided by the time that is left, and a pass has a third of the limit. The place is kept in the archive, by folder and not by shard or node, so restarts, moves and splits lose little of it.
A file that cannot be read is remembered there too, and holds up no other. If any file has gone unread for longer than the limit, the node raises `archive_behind`.

A node reads eight files at a time. A store that is too slow for that, or a leader that never lives long enough to list a folder, gets the alarm and not the promise.

## Attempts that failed

At first only a folder's reader knew that it was overdue. The cluster test failed when leaders changed while a store was away: the old one forgot, and the new one could not read the record.
A node now keeps what it knew until every store answers, and counts from the start of the outage if it knew nothing.

## Changed tests

`rows_that_nobody_reads_are_restored_before_the_other_store_loses_their_file` hits both stores with no whole read in between. It is unchanged, and now stands for the part that cannot be fixed.
`one_pass_restores_the_rows_that_nobody_reads_in_either_store` has the same damage with a pass in between.

## Review

An independent reviewer read the pass, its record and its alarm, including the second listing of a folder with more than 50,000 names and the folders of earlier epochs, and found no file that a pass skips while it is readable.
They ran nothing. `one_pass_restores_the_rows_of_every_epoch_in_a_directory_and_on_s3` has since covered earlier epochs and S3, and found no fault. The second listing is still without a test. While 16 files of a folder are noted as unreadable, a further one that no store has sound is not noted until a later pass.
