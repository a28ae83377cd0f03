# Writing the log once

Subject: Disks and memory

- **Decision:** Our own log replaces raft-engine. Each write is made and synced once, over stamped sectors, in files that are used again.
- **Status:** In use.
- **Key figure:** At 150,000 payments a second, the disk gets about 540 MB/s where it got 850, and a payment takes 5 µs less CPU.
- **What lost:** raft-engine with a copy of each write and zeros ahead; `O_DIRECT`; slower or rarer checkpoints.

## The problem

With witnesses, the main job (`bench --nodes 6 --coins 20000000 --rate 150000 --seconds 60`) still had stalls of about ten seconds, and a p99 of 0.6 to 2.4 s.
We blamed checkpoints, since the stalls recurred about every half minute. That was wrong. These are single runs of 064f1c65 on one quiet 32-core EPYC without IFMA.

| run | p99, ms | MB/s to the disk |
| --- | --- | --- |
| As it was, while the host took five cores away | 6,029 | 690 |
| As it was | 80 | 900 |
| All files in memory | 51 | 0 |
| `--discard-archive` | 76 | 790 |
| No checkpoints (`checkpoint_after=4GiB`) | 426 | 460 to 700 in the stalls, 860 outside them |
| `checkpoint_rate=4MiB` | 938 | 440 to 530 in the stalls, 830 outside them |

Stalls came without checkpoints too, and in them the disk's queue doubled while it wrote *less*. So the shared disk sometimes gives only 500 MB/s, and we asked for 900, or 6 kB a payment.
Most of that was the log, three times over: as zeros, as the record, and as the copy that told a tear from damage.

## Why not keep raft-engine

It can reuse files, but it takes any unreadable end for a tear. Telling that from damage needs stamps in the log's own sectors, and it has no place for them.
We had already put 2,200 lines around it, which parsed its private format, corrected its bits and rebuilt it. The new log has 1,250 in all, and one way of recovery, which is the old rebuild:
read the latest outline, and look for the entries that it names.

## The figures

fd24dee4 and 22abca9d took turns on one quiet 32-core EPYC without IFMA, with `bench --nodes 6 --coins 8000000 --rate 150000 --seconds 24`. `O_DIRECT` is the commit "Try writing the log past the page cache".

| | p50, ms | p99, ms | µs of CPU | bytes that `bench` counts | MB/s to the disk |
| --- | --- | --- | --- | --- | --- |
| raft-engine | 47, 44, 41, 43, 41 | 100, 90, 73, 106, 94 | 123, 113, 110, 111, 108 | 3,622 to 3,664 | 740 to 970 |
| **Stamped** | 38, 36, 38 | 76, 81, 94 | 111, 106, 105 | 2,416 to 2,441 | 380 to 800 |
| Stamped, with `O_DIRECT` | 38, 36 | 82, 77 | 109, 104 | 2,436 to 2,444 | 380 to 750 |

The gain in p99 lies within the old range on this host, whose disk took 3.1 GB/s. `bench` counts neither the archive nor the blank stamps of a log that is still growing, which the higher rates include.

`O_DIRECT` gained nothing that we could see. It would also make a lane wait for the disk for each entry that it sends to a lagging follower, so the log stays in the page cache.

## Choices

- **Every write has the whole outline.** The old copy and `synced` had it too, so it is written no more often than before. Deltas would save a few percent, and would need a second way of recovery.
- **An entry is named by a random run ID and its index,** and not by its term. A torn write or a leader that forgets can make two entries with one index and term, and a reused file keeps both.
- **A start skips a write's number,** so a trace of write N + 1 always proves that write N was synced.
- **The copy of the outline is synced beside the log** when a write begins a file, drops entries, or changes a group's state without extending its last run. That is how storage knows a vote without parsing a state.
  A vote in the very write that extends its group's run is missed. If a power cut and damage then both hit that write, the start warns, and the disk is an old one.
- **A start never refuses for a lost end.** It used to, beyond one write. Setting everything aside forgets more than an old disk does, and the witnesses catch both.

## What now needs a partner

These tests showed that the copy or the correction of bits repaired the damage. Now the replica whose entry is hit is dropped, keeps its vote, and is copied anew.

| test before | its successor |
| --- | --- |
| `after_a_crash_no_flip_loses_a_write_unreported`, `a_flipped_bit_in_the_number_of_the_last_write_costs_nothing`, `a_flipped_bit_in_the_structure_of_the_log_is_corrected` | `after_a_crash_a_flip_costs_the_replica_whose_entry_it_hits_and_otherwise_nothing` |
| `after_a_crash_every_cut_is_made_good_from_the_copies` | `after_a_crash_every_cut_is_noticed_and_the_logs_length_is_known` |
| `after_a_power_cut_no_damage_to_the_log_loses_an_acknowledged_write_unreported` | The same name. It now takes a dropped replica or a warning as the report. |
| `the_very_last_write_keeps_its_vote` | The same name. A small last entry is now dropped like a large one. |
| `a_missing_log_file_is_noticed_whether_oldest_middle_or_newest` | The same name. The last two files now cost their replica too. |
| `a_power_cut_that_drops_any_blocks_of_the_last_write_is_not_damage` | The same name. A dropped block shows its old stamps. Zeros or noise there are damage. |
| `the_zeros_ahead_of_the_log_...` | `the_stamps_ahead_of_the_log_...` |
| `writes_that_vanish_after_a_power_cut_are_put_back_or_missed`, on real nodes | `writes_that_vanish_after_a_power_cut_are_missed` |

These followed their mechanism.

| test before | its successor |
| --- | --- |
| `damage_to_the_record_of_syncs_does_not_hide_a_lost_write` | `damage_to_a_copy_of_the_outline_does_not_hide_a_lost_write` |
| `a_half_written_record_of_syncs_is_not_damage`, `a_torn_copy_is_not_damage_and_the_copy_before_it_still_counts` | `a_torn_copy_is_not_damage_and_a_whole_one_does_not_make_a_torn_write_count` |
| `no_entry_can_be_made_so_that_a_torn_write_of_it_passes_for_whole` | `no_entry_can_be_made_so_that_a_write_of_it_with_a_hole_passes_for_whole` |
| `a_write_that_is_torn_without_a_reboot_costs_nothing` | `writes_that_are_torn_one_after_another_cost_nothing` |
| `damage_to_a_header_or_to_the_record_of_a_files_last_write_costs_nothing` | `damage_to_an_outline_or_a_stamp_costs_nothing` |
| `the_copies_of_another_log_are_not_believed` | `the_files_of_another_log_are_not_believed` |
| `damage_to_every_trace_of_the_last_write_...`, and both `a_last_write_that_is_damaged_in_both_places_...` | `a_last_write_that_is_damaged_in_both_places_does_not_pass_for_a_torn_one` |
| `a_log_that_is_rebuilt_from_the_older_copy_alone_...` | `a_log_that_is_known_from_the_older_copy_alone_does_not_pass_for_sound` |
| `damage_to_any_two_of_the_files_beside_a_sound_log_costs_no_replica` | `damage_to_both_copies_beside_a_sound_log_costs_nothing` |
| `an_interrupted_rebuild_of_the_log_...` | `an_interrupted_start_on_a_damaged_log_...` |
| `a_read_that_races_with_purges_...` | `a_read_that_races_with_the_reuse_of_its_file_is_not_taken_for_damage` |
| `a_purge_syncs_each_record_before_it_writes_the_next` | `each_write_is_synced_before_the_next_begins` |
| `a_write_is_acknowledged_only_once_a_second_file_has_synced_it` | `a_vote_or_a_new_file_is_acknowledged_only_once_a_second_file_has_synced_it` |

A write now takes at least 4 KiB, so the tests' small files have 32 KiB and not 8. The sweeps of sectors skip those that hold only padding, but for the last of each block.

One more loss was found [in review](breaking-the-log-and-rebuild.md): if the last write and its copy are both damaged, its vote is lost with a warning, even without a power cut.

## Afterwards

At 38b9b87b the main job had a p99 of 58, 379 and 61 ms, and of 59, 64 and 57 with a store 40 ms away. We did not record the disk during the bad run.
With both stores in a MinIO on the same machine, it was not held at all. We did not separate MinIO's CPU from its disk.
A restore of 150 million coins was tried on a disk with 41 GB free, where it needs about 68, and ended with an error. That size is still not timed.

## In detail: damaged disks

Damage to a checkpoint, a page, an entry or a block of history costs only the replicas that it belongs to. A node that meets it exits, and its next start
[**drops** those replicas](../../crates/server/storage/src/salvage.rs): it sets their files and entries aside, and they wait for a snapshot. A dropped replica keeps its term and its vote.
Small files, such as the node's identity and its view, hold their contents twice, and each has a [spare file](../../crates/server/storage/src/small_file.rs).

All of a node's replicas share one log, and a round costs it one write and one sync, or [two while a busy log grows](disk-stalls.md). Each sector has the **stamp** of its write, and each write has an **outline** of
the log, with every replica's vote. The outline is also copied to a file of its own. [A start decides](../../crates/server/storage/src/log/recovery.rs) by those:

- A last write that has an older stamp inside it was torn by a crash. It was never acknowledged, and costs nothing.
- An entry that is damaged or missing costs the replica that it belongs to.
- If the end of the log is damaged, the node goes back to an earlier write, and warns. Its disk is then an old one, which its witnesses and partners notice.

A node whose disk is empty does not take its old place, nor does one that has lost a small file with its spare, or every outline. It joins the cluster under a new
node ID, and its replicas are rebuilt. A read that fails is not damage: the node exits, says why, and changes nothing.
