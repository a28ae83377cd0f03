# A replay stops at a split that was applied, and that the lost history never had

Subject: Recovery before witnesses

- **Outcome:** Fixed by [witnesses](../../docs/replication.md). A split that is applied is final.
- **Test:** On real processes, `a_restore_keeps_payments_and_splits_through_crashes_and_archives_on`. In [the simulator](../decisions/successors-in-the-simulator.md): `a_split_that_was_never_marked_makes_no_shard`; attack `forgotten-split`.

The rest of this entry describes clusters without witnesses, which 064f1c65 was the last to have.

- **Outcome then:** Partly fixed.
- **Test then:** `a_split_is_proposed_only_once_every_entry_before_it_is_released` and `a_replay_ends_although_the_log_does_not_note_the_release_of_a_payment_before_an_unarchived_split`.
  `a_replay_ends_although_the_archive_contradicts_a_split_that_was_applied` is expected to fail.
- **Cost:** A shard takes no writes from the order to split until its earlier ones are released, which is about as long as one write takes. Simulated, that is 20 ms on quick disks and up to 0.9 s when syncs take 500 ms, where the longest claim rose from 6.0 s to 7.0 s. A shard that can release nothing does not split.
- **What was open:** If a replica has applied a split that its group went on without, and leads after `vouch --accept-loss`, the replay stops with `archive_mismatch`. That takes an earlier false vouch or accepted loss, or a restart between two elections after this one. Both halves then answer nothing, and other shards' replays wait for them.

## How it showed

By reading, in the fix for [the end of a deposed leader's log](../fixed-bugs/stale-tail-outlives-a-loss.md). The split must have been committed and then forgotten, which takes an earlier false vouch or accepted loss.
Or else the replica must restart between two elections of the new era, which brings back a split that it had dropped.

The replay also stopped if a payment that was not known to be released came before a split that the archive lacked. That needed no earlier fault, but the log had to end within about 200 ms of that payment's release, with the split applied and never archived.

## The cause

A replay undoes payments, but the coins of a split have gone to another Raft group, and nothing merges two groups. The new shard holds no election meanwhile if its split was not known to be released, so it gives no wrong answer.

## The fix, for the second case

It was not safe simply to keep the payments before an applied split. The split showed that they were committed, but not that they were released. A majority may have forgotten them unnoticed, and let rivals spend their coins.

So a leader that is ordered to split now holds back its writes until all are released, and only then proposes the split. The split thus counts as the note of their release, and a replay keeps what lies before it.
The leader drops the order if it can release nothing, and the directory repeats it. No format changes, though a split that an earlier version has logged carries no such promise.

## A fix to try, for the first

Put each replica back on its last checkpoint before the split, which the new shard pins only until it has a checkpoint of its own. A new shard that awaits its split would have to write none. We did not build it.

## Review

An independent reviewer read the test of the second case while it was expected to fail. It has no clock or chance in it, and gives the replay as many steps as the tests in which it ends.
It now also requires that the payments before the split stay, and that one after it is undone.

The simulator's step `split_unannounced` held back a follower's acknowledgements before it ordered the split, so with an entry in flight the split now never came. It holds them back from the proposal on, and ends in the same state.

A second independent reviewer judged both changes. The ledger's test fails without the fix, with "the replay has stopped", and asks for more than it did.
`split_unannounced` is as strict, and now asserts that the split is not applied before the links are cut. `a_leader_whose_disk_hangs_during_a_split_gives_way` could have lost its split unnoticed. It had not, and now asserts so.

That reviewer found no fault in the pause, except that this entry promised at most 5 s. Each repeated order begins that time again, so the pause lasts until the earlier writes are released or the leader's answers stall.
`a_busy_shard_splits_at_the_first_order_and_its_claims_end` now covers slow disks, a slow archive and outages, and `a_leader_whose_disk_hangs_in_the_pause_before_a_split_gives_way` covers a disk that hangs.
The scenarios `scale-out` and `reshard-faults` ran once each, with no violation.
