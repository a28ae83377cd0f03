# Damage to the structure of the log cost a node all its replicas

Subject: Disks and memory

- **Outcome:** Fixed, for damage to the log. [A last write that is lost with its copy](two-damaged-files-cost-every-replica.md) and [a lost small file](lost-small-file-costs-every-replica.md) were fixed later.
- **Test:** In `tollgate-storage`, `damage_to_the_structure_of_the_log_spares_the_other_replicas`, the sweeps in `tests/log_damage.rs`, and
  `an_interrupted_rebuild_of_the_log_loses_nothing_and_keeps_the_damaged_files`. The cluster test `two_nodes_with_damaged_logs_keep_their_votes_and_the_ledger_goes_on`.
- **Cost:** Storage format 14. Each entry is eight bytes longer. The copy of each write also holds the summary of every replica on the node, which is its saved state and about 70 bytes. There is no further sync.
  A rebuild reads the log twice, and needs room for its live entries beside the old files, which stay until an operator deletes them.

## How it showed

A zeroed sector in one of the log's own records, a damaged header or last write of a file, or a lost file made the node set everything aside and join anew. Two such nodes left the shards that they shared without a majority.

## The cause

Each write ends with one record for all the groups in it, and `raft-engine` reads no further than a damaged one. A group's latest vote was in one such record alone, so nothing could say whose vote was lost.

## The fix

Two small changes of format let any damage to the log be pinned on replicas:

- The two files that hold copies of the last writes now also hold every group's summary: its vote, and the indexes and terms of its entries. One of them is synced before any write is acknowledged, however large.
- Each entry names its region. It already had a keyed hash, so it can now be found and trusted among damaged bytes, without any record.

If the engine cannot open the log, or the log fails our checks, the start writes a new one from the newest summaries and the entries that it finds. An entry that is gone is replaced by one that fails its hash, so
[the usual salvage](damage-costs-every-replica.md) drops that replica, which keeps its vote and its position. The old files are only read until the new log is whole, and then move to `set-aside-log`.
A damaged or lost `synced` costs nothing either while both copies are whole, since they say as much.

The sweeps zero and garble each sector of each file of a log with some fifteen groups, cut each file short, and delete each. They demand every vote, and allow a replica to be dropped only if one of its live entries lay in the damaged bytes.

The summaries must be provably the latest, by the digest and by the highest write of which there is any trace. So a node at first still set everything aside if a vote is gone from the log *and* from the newest copy, which takes damage to two files.
So did one that lost a small file whole, such as its identity or `doubts`. The two entries that are linked above mend both.

## Attempts that failed

The earlier plan was to rely on later writes, which repeat the summary of each group that they touch. We dropped it on paper: an idle group's last summary may be in the damaged write, and the digest cannot say whose it was.

## Changed tests

These demanded that damage to the log shut the directory. Each keeps its damage.

- `after_a_crash_every_cut_is_damage` is now `after_a_crash_every_cut_is_made_good_from_the_copies`, and demands every entry.
- `a_missing_log_file_is_damage_whether_oldest_middle_or_newest` is now `..._is_noticed_...`. It demands every entry where the copies have them, and otherwise a drop at the right position.
- `the_zeros_ahead_of_the_log_are_neither_damage_nor_a_torn_write_and_hide_no_flip` demands every entry, and that the damaged log was set aside.
- `damage_to_the_record_of_syncs_does_not_hide_a_lost_write` also sets the copies back, so that the record is the only evidence. It demands the same.
- The cluster test `a_changed_byte_in_the_newest_log_file_is_damage` is now `..._loses_no_write`. The coins must stay spent although the only other disk with the payment stays away.
- The cluster test `writes_that_vanish_after_a_power_cut_are_put_back_or_missed` chose whom to vouch for by whether the node had set its disk aside. It now always offers a vouch to the damaged node and the one that is behind, tries to spend the coins again, and only then starts the third.

Three more follow the format. `a_write_is_acknowledged_only_once_a_second_file_has_synced_it` expects a large write to sync a copy and not `synced`. `damage_to_an_entry_spares_the_other_replicas_in_its_write` flips the eight new bytes too.
The tests in `system_calls.rs` now take turns, since a child process that one was starting briefly held another's file lock.

## Review

An independent reviewer read the rebuild for lost votes, stale and chosen bytes, torn writes, failed reads and a full disk. Three ways let a damaged disk pass for sound. Each now has a test in `log_damage.rs`, which failed before its fix.

- **A lost vote, with `synced` damaged.** That file was written anew if either copy was whole. With the newest copy and the last write damaged too, the start went on without that write, where it used to refuse.
  It now takes both copies. Test: `damage_to_every_trace_of_the_last_write_does_not_pass_for_a_torn_write`.
- **A lost vote, after a power cut.** `synced` is then behind, so a log whose end was gone was rebuilt from the older copy alone. The unreadable copy may have been torn or acknowledged, so the rebuild now counts a doubt,
  and the replicas take no ordinary vouch until they have caught up. Test: `a_log_that_is_rebuilt_from_the_older_copy_alone_does_not_pass_for_sound`.
- **A wrong entry.** The search for entries took in the stale end of a copy's file. An entry of a torn write could lie there, whose region had since gone to another group, and it replaced that group's lost entry of the same index and term.
  Only whole copies are searched now. Test: `an_entry_of_a_torn_write_does_not_stand_in_for_a_damaged_one`.

A rebuild also wrote its marker before it deleted an attempt that had filled the disk. The order is now the reverse, which has no test. By reading, a client cannot forge a record or an entry, since its bytes are masked.

Of the changed tests, those in `log_end.rs`, `salvage.rs` and `system_calls.rs`, and `a_changed_byte_in_the_newest_log_file_loses_no_write`, are as strict as before or stricter.
`writes_that_vanish_after_a_power_cut_are_put_back_or_missed` was weaker: it gave a second spend only five seconds to show. A node that has dropped nothing must now again refuse that spend while the third is away.

That test has since been changed again. A kill can tear a copy, and the node then counts a doubt and rightly refuses the vouch, so such a run takes the same branch as one that sets a replica aside.
A second reviewer agrees that the old test was wrong to demand an answer there. Those runs give a second spend five seconds to show, and do not assert that the vouch was refused. All other runs are as strict as before.
