# One flipped bit made a node discard all its replicas, so two bits lost the whole ledger

- **Outcome:** Fixed. [Damage to the structure of the log](bug-shared-files-cost-every-replica.md) is a bug of its own.
- **Test:** `tests/salvage.rs` in `tollgate-storage`, the cluster tests in `damaged_replicas.rs`, and the simulator's attacks `dropped-replica` and `two-dropped-replicas`, with the planted bug `forget-dropped-log`.
  The simulator's random faults now drop replicas too.
- **Cost:** Storage format 13. A start reads each checkpoint, and the index of each run, twice. The start after damage was found reads all logs, pages and history. Small files take at least 8 KiB.

## How it showed

An independent reviewer flipped one bit in the checkpoint of one shard on one node, and one in that of another shard on another node. Both nodes set all their data aside,
and every shard then had `no_majority`, although each had two sound replicas.

## The cause

Storage had one answer to all damage: mark the directory, and join as a new node.

## The fix

A start now drops only the replicas whose checkpoint, pages, entries or rows of history are damaged or missing. Their files and readable entries go to `set-aside-replica-GROUP`. A running node that
meets damage exits and leaves the file `SUSPECT`, and its next start reads everything to find whose damage it is.

A run of history whose index is unreadable may have held rows of any shard, so it costs all the node's shards their state, but not their votes.

A dropped replica keeps its term, its vote and the position of its last entry. It waits for a snapshot, is fenced at that position, and takes only a vouch that accepts a loss until it
has caught up. The node's other replicas are not in doubt.

The identity, the view, the history's manifest and the other small files hold their contents twice. The view also has a spare file.

## Attempts that failed

The first design made the disk forget the group altogether, as an old disk might have. We dropped it on paper: the only replica of a founding shard would have come back empty and served, and two dropped
replicas would have elected a third that was behind. `the_only_replica_of_a_shard_does_not_come_back_empty` and `two-dropped-replicas` guard against both.

## Changed tests

- `SampleData::check`, which `damage_is_reported_or_loses_nothing` and the fuzz target use, demanded all the data or a directory that stays shut. It now also accepts a dropped replica, if the position
  that it reports is right and every other replica has all its data. Damage that is met while running must not be met again after a restart.
- `a_damaged_checkpoint_is_not_loaded`, `a_missing_checkpoint_is_damage_but_a_deleted_one_is_not` and `a_missing_page_is_damage` expected the start to fail. They now expect it to drop just that replica.
- `every_change_to_a_small_file_is_noticed` is now `a_small_file_survives_damage_to_either_copy_and_reports_damage_to_both`.
- `a_row_that_expires_late_does_not_keep_the_others_of_its_run` allowed 1,000 bytes of history with the manifest. The manifest now takes 8 KiB, so it allows 800 without it.
