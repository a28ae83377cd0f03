# One flipped bit made a node discard all its replicas, so two bits lost the whole ledger

Subject: Disks and memory

- **Outcome:** Fixed. [Damage to the structure of the log](shared-files-cost-every-replica.md) was a bug of its own.
- **Test:** `tests/salvage.rs` in `tollgate-storage`, the cluster tests in `damaged_replicas.rs`, and the simulator's attacks `dropped-replica` and `two-dropped-replicas`, with the planted bug `forget-dropped-log`.
  The simulator's random faults now drop replicas too.
- **Cost:** Storage format 13. A start reads each checkpoint, and the index of each run, twice. The start after damage was found reads all logs, pages and history. Small files take at least 8 KiB.

## How it showed

An independent reviewer flipped one bit in the checkpoint of one shard on one node, and one in that of another shard on another node. Both nodes set all their data aside,
and every shard then had `no_majority`, although each had two sound replicas.

## The cause

Storage had one answer to all damage: mark the directory, and join as a new node.

## The fix

A start now drops only the replicas whose checkpoint, pages, entries or rows of history are damaged or missing. Their files and readable entries go to `set-aside-replica-GROUP`, with links to the history. A running node that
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

## Review

An independent reviewer read the drop against votes, vouches, marks, splits, moves and a crash at each of its steps. They found three bugs, saw a test fail for each, and fixed them:

- [The fence's exception for groups of two lost an acked payment.](forgotten-after-shrinking.md)
- The entries of one write share a CRC, so a damaged entry cost every replica in that write, which was 5 to 7 of 12 in the independent checker's run. Reads now rely on each entry's own keyed hash
  (`damage_to_an_entry_spares_the_other_replicas_in_its_write`). The price is that a purge copies a damaged entry without noticing, and it is found only when it is read.
- Not all was kept. The lane freed a dropped shard's history, and cleared the log of a shard that had been split off from it and had no checkpoint yet. Both are now set aside too
  (`what_goes_with_a_dropped_replica_is_set_aside_too`). The links keep the history's files on the disk until an operator deletes the folder.

A dropped replica does not tell its partners how far its log had got. So if the only other holder of an entry is rolled back at the same time, only the marks show that, within [their window](last-second.md).

The changed tests are as strict as the new behaviour allows, with one gap: `SampleData::check` does not ask whether a dropped replica was the damaged one. The tests in `salvage.rs` do.
All three cluster tests were later seen to fail when a start gives up on damage as it once did, and also when it does not report a dropped replica to its lane.

The simulator's twin fault asked one question of whether a node may lose data, and its rollback asked a stricter one. When they disagreed, the stand-in started on an empty disk, and seed 647 failed with "doubts a disk that was never torn
or copied". Both now ask the stricter one, as every other loss does, and the simulator asserts that they agree. The reviewer saw that seed fail at its commit, and pass with only this change. The fault was in the simulator, and no check was weakened.

A second independent reviewer read the last two of the three fixes, and the simulator's new assertion, and found no fault. Every read of an entry checks its hash, a purge keeps the hash valid, and history's files are replaced by renaming, so
the links keep the old contents. `damage_is_reported_or_loses_nothing` now also demands that damage to a checkpoint or to history drops no other replica. It and the fuzz target have [since](../decisions/last-review.md#made-strict-again) come to ask that of damage to any one file.
