# A cluster that was restored beside an archive without its marks spent coins twice

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_restored_shard_refuses_a_spent_coin_although_the_marks_are_lost_too`, `a_restore_without_the_marks_waits_for_an_operator_and_then_replays_the_archive`,
  `a_running_cluster_writes_its_lost_marks_again_and_waits_for_those_of_a_node_that_is_down` and `a_restore_beside_an_earlier_copy_of_the_marks_waits_for_an_operator_too` on real nodes;
  `marks_that_every_store_has_lost_stay_missing_until_their_node_replaces_them` and `a_folder_that_has_lost_its_newest_file_is_restored_or_else_reported` in the archive's tests.
- **Cost:** If every store loses a node's marks, its shards stop until it has written new ones. That takes an operator and a replay if the node is gone, or if a majority has rebooted. Each voter that comes to lead may then begin one more replay.
  A round makes no further call unless a folder is empty. A node with replicas lists its own folder every second even when idle, and makes one more small write a second in each store. The archive has a register (format 4).

## How it showed

A majority of a shard went back to old disks, and the archive's `marks` folders were lost from every store. Nothing started a replay. A shard that had archived a later payment gave wrong answers until its first upload,
and then stopped for good. Any other went on serving, and accepted again the coins that payments with other homes had spent. The independent checker saw 96 coins spent twice.

## The cause

An empty folder was read as a node that had never written a mark, and a damaged file as one that did not exist. Within a second each node also wrote the marks of its old disk there, which hid the loss.

## The fix

The archive can now [tell that marks are missing](../retired/replication-without-witnesses.md#missing-marks), and they count as a mark that no log has. So the usual refusal follows, and `--accept-loss` begins the usual replay.
A node that has restarted writes no marks until its replicas have made up for the lost ones. After an accepted loss that takes an entry of the new era, or the same backup could be put back a second time unnoticed.

We did not compare each shard with the end of its stream, as first proposed. That shows neither a claim nor a payment that was not yet archived, and the rule above needs no evidence of what was lost.
Nor did we simply demand a file of every member: a node that joins and dies before its first write would stop its shards.

A folder may also lose just its newest files, or be put back from an earlier copy. So the register says how far each folder has got, as of a second ago and of every upload. Starts, rejoins and the comparison check that. Rounds do not, since each would pay for it.

The rule does not notice marks that are lost without a trace: [those of the last second alone](last-marks-lost-everywhere.md), from every store. If the register goes back together with the marks and the disks,
only a shard's own segments are left to show it, as when [everything goes back](../limits/everything-goes-back.md).

## Changed tests

Three tests deleted the marks in order to reach the second check, that of the segments: `a_mismatch_raises_an_alarm_and_stops_the_trimming`, `a_node_is_not_removed_on_the_word_of_partners_that_contradict_the_archive` and
`without_marks_a_shard_that_finds_the_archive_ahead_of_it_refuses`, which is now `with_old_marks_...`. They now put back the marks and the register of the backup's time. Their assertions are the same.

`a_damaged_file_gives_way_to_the_one_before_and_a_lost_store_is_reported` asserted that a round passes on the older file. As `a_damaged_file_does_not_give_way_...` it asserts that the older mark is read, and that the node's marks are reported missing.

## Review

An independent reviewer read the register for false refusals: a power cut between the file, the entry and the floor, a store that was down, a removed node, a new cluster and a full archive. They found [one](comparison-loses-empty-marks.md), which is fixed.
They also read the merge with marks that come before every answer: a store that has lost a node's marks still does not end an exchange.

Two weaknesses were seen by reading, and have no test. If every store loses the register, nothing makes it complete again, so a new node's marks count as missing until its first write.
And with one store down, an exchange fails for missing marks that its round could have done without.

The three tests that now put back old marks reach the same check with the same assertions, and the lost folders have tests of their own. The renamed test still asserts that the older mark is read, and adds that the marks are missing. All are as strict.
