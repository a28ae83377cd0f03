# A replay undid acked payments that every disk still had

Subject: Recovery before witnesses

- **Outcome:** Fixed by [the restore](../decisions/restore.md). Nothing is undone in place.
- **Test:** On real processes, `payments_that_a_deposed_leader_never_committed_do_not_outlive_their_archived_rivals`. In [the simulator](../decisions/successors-in-the-simulator.md): `the_newest_disks_keep_their_last_ack`, `a_word_that_was_never_marked_may_be_forgotten`.

The rest of this entry describes clusters without witnesses, which 064f1c65 was the last to have.

- **Outcome then:** Partly fixed.
- **Test then:** `the_newest_disks_keep_their_tail_if_only_the_marks_are_lost`, `a_tail_is_not_judged_until_every_store_answers`, `what_a_deposed_leader_never_committed_is_undone_although_its_successors_marks_are_lost`,
  `the_newest_disks_give_up_only_what_no_majority_has_stored`, `the_newest_disks_keep_their_last_acked_entry_however_few_voters_there_are`, `one_vouch_begins_one_era_although_a_voter_hears_the_directory_late`, `one_vouch_begins_one_era_although_it_reaches_a_voter_late`, `one_vouch_begins_one_era_although_a_voter_has_rejoined_before_it` and `an_uncontested_tail_is_undone_from_its_first_lone_entry_and_in_that_era_only`.
  `one_vouch_begins_one_era_although_a_voter_has_never_restarted`, `an_acked_payment_stays_although_the_log_ends_before_it_notes_the_release`, `an_acked_entry_stays_although_the_other_voter_that_has_it_is_silent` and `an_entry_that_was_committed_and_replaced_is_undone_although_the_marks_of_that_are_lost` are expected to fail.
- **Cost:** The first entry of an era is released only by a round in every store, which the replay needs anyway. If marks are missing, a restarted replica undoes an acked payment that no other voter that answers has, unless its disk or a mark shows the commit.
- **What was open:** After `vouch --accept-loss`, a replay can misjudge the unarchived payments in about the last 200 ms of the surviving log. It undoes them, even if they were acked, if the lost history had a later leader, if a loss is accepted again or the lead changes early in the replay (as when the leader stops, is cut off or moved, loses a store, or has a disk that stalls for 1.5 s), or if marks are lost and only one of the voters that answer has them, so let every node finish loading first. One vouch can count twice if a voter's process has run since before the marks were lost, a node restarts between a voter's rejoin and the vouch, or a voter of a shard with more than three rejoins before the vouch. It can keep one whose coins a rival has spent, if every store has lost a later leader's marks and that leader had archived nothing later for the shard, which is normally so for up to 10 s. That also takes something rarer, such as an earlier false vouch, a shard with more than three voters, or a deposed leader that has restarted and rejoined without seeing that marks were missing.

## How it showed

The runbook says that accepting the loss of the archive's marks loses nothing if the disks are the newest. An independent reviewer tried that on three real nodes. They were killed just after 24 acks, the marks were removed,
and the nodes came back as after a reboot. Twelve of the payments were then not accepted, although no disk had lost anything.

## The cause

Two fixes met. One makes [missing marks](../fixed-bugs/restore-without-marks.md) need an accepted loss. The other has a replay undo the end of the log unless the marks show that no other leader has followed.
Missing marks cannot show that, and the log notes a release only up to 200 ms after the ack. So that procedure undid the last payments of every busy shard.

So did any accepted loss while one store was down or late. The era's first entry was released without that store, and the tail was then never judged.

## The fix

Missing marks no longer count against the tail, and the first release of an era waits for every store. With that, four runs on real nodes lost none of the 24. That run is not in CI, since an election at the wrong moment would fail it.

That fix opened a double spend. If a leader was deposed with an uncommitted payment, and its successor's disks and marks were all lost, the payment was kept beside a rival with another home.

So the replay also undoes **lone** entries, whatever the marks show. An acked entry was committed, so it is on a majority of the disks. The first leader of an era knows in two ways that an entry is not.

- Its own process made the entry, and never saw it committed. A successor that committed it would have had a later term, and this log could not have won against that.
- Marks were missing when it rejoined, and neither another voter's log nor any mark reached that entry. This does not apply to a sole voter.

If every voter answers from its newest disk, no lone entry was acked. And with three voters, an entry that two of them stored in its own term is committed, so no later leader lacked it. This changes no format, and no log is cut.

## What is left

Some of it no rule can mend. Say that only A has an entry, C is gone, and so are the marks. Either A and C committed it and it was acked, or B and C replaced it and B's disk is old. If A has restarted, what survives can be the same in both cases.
The replay undoes the entry, since the operator has accepted the loss of C's disk.

These were considered, and not built.

- **Keep every committed entry, even if marks show a later leader.** A false vouch lets a later leader replace an entry that was committed and never released. That is undone today, and would become a double spend.
- **Log the first leader's verdict,** so that a change of leader no longer matters. A successor that lacks that entry would undo the payments, and a second accepted loss could then bring the verdict back beside their rivals.
- **Cut lone entries from the log before the election.** The other voters are fenced at the end of that log, and would have to rejoin again.

Comparing the tail's inputs with the other streams was tried, and [is not enough](given-up-payment-leaves-no-trace.md#an-attempt-that-failed).

## Review

An independent reviewer added the rule for lone entries, and judged that missing marks should go on contesting nothing else.
It turned the test of a deposed leader whose successor's marks are lost into one that must pass. That test now asks whether the entry is lone, and not whether the whole tail is contested, and it also restarts the leader.

Waiting for every store takes nothing from an operator who has lost one for good, since the replay already needed it, and a replacement counts for a round as soon as it is confirmed. That was checked by reading.
The runbook did not say that an accepted loss needs every store, and now does.

A second reviewer found that the rule undid the last acked entry of a shard with **one voter**, even on its newest disk, since no other log had it and the disk did not yet show the commit. A sole voter is now exempt, and the test of that failed before.
A voter that is merely slow counts as lost, so an acked entry that it shares with the leader alone is undone, where it used to be kept. That is the case above that no rule can mend, and it now has a test.
By reading, the rule undoes nothing acked next to a split or a change of members, or when marks come from one store, as long as every voter answers from its newest disk.

That reviewer judged the replaced test to be as strict. It runs the same script and a second one, and requires that exactly the stale entry is lone. The ledger's test shows that a lone entry is undone.
With the exemption, the cluster tests `restore`, `restore_cases`, `restore_tails` and `missing_marks` passed in one run.

A third reviewer read the exemption of a sole voter, ran nothing, and found it sound. No other replica can lead without that voter, so no rival can have replaced its tail, short of an earlier false vouch or accepted loss. Two voters are not exempt.
The condition was wider than its comment: during a move it exempted the only voter of either side, and no test covered that.

It was wrong for the new voter. The old one sends an entry before it has synced it, so it can lose that entry, rejoin by a vouch as the sole voter, and write another in its place. Now only the old voter is exempt.
Nobody is elected without it until its removal is committed, and a leader proposes nothing after the removal until then, so no entry that it has stored as a member can have been replaced.
`the_successor_of_a_sole_voter_gives_up_what_only_it_has_stored` failed before. `the_newest_disks_keep_their_acked_entries_at_every_step_of_a_sole_voters_move` reboots both nodes without marks at each step of such a move, and finds no acked entry lone.

A fourth reviewer found no fault in that, by reading. The test of each step would have passed without a leader, so it now also requires one that holds every acked entry.

That reviewer found that **one vouch could begin two eras.** Once two voters have accepted the loss of the marks, the third rejoins without using its vouch. If it is elected, it still needs the missing marks, which a node replaces only when all its shards are back.
After 2 s it uses the vouch, and the second era's replay undoes the tail. [The wait for the directory](given-up-payment-leaves-no-trace.md) made that likelier, since each lane hears it at another moment.
Such a voter now does without the same marks as its partners, if it has a vouch when it rejoins, and no log that it knows of has an entry of the new era. The test of that failed before. It counts the eras, and runs no ledger.

Its vouch may come only after it has rejoined. So it remembers which marks were missing before the era, and a later vouch excuses those without another era. It forgets a node once that has restarted or has marks again.
`one_vouch_begins_one_era_although_it_reaches_a_voter_late` was expected to fail until then, and asserts the same.

A fifth reviewer attacked both changes. By reading, neither a stale record of an earlier accepted loss nor a second restore of the same backup skips a replay: the rule applies only while every log that the replica knows of ends before the new era, so whoever leads next begins one. A mark that the log lacks still stops a leader.
But only a leader saw marks come back, so on a follower [the excuse outlived its loss](vouch-outlives-its-loss.md), and a vouch for a later loss skipped that loss's replay. The partners' own excuses already had that fault.

That reviewer also found that one vouch can **still** begin two eras, which the line for operators did not say. A voter whose machine has stayed up rejoins before the loss is accepted, so it shares nothing. If it is then elected, it uses its own vouch.
The reviewer judged the unmarked test of the late vouch to be as strict, since its script and assertion are unchanged.

## A voter that has rejoined before the loss is accepted

Such a voter now remembers which marks were missing when it rejoined, with the [number of each loss](vouch-outlives-its-loss.md#the-fix), provided that no voter that answered had a longer log, and that a majority has all of its log that is not lone. It forgets them if it takes entries from another replica.
If it becomes the first leader of an era, its own vouch excuses those same losses without a second era. Its rejoin has told it which entries are lone, just as if it had rebooted, and the era's replay still takes place.
`one_vouch_begins_one_era_although_a_voter_has_rejoined_before_it` failed before. It has the same script, and now also requires that the tail is uncontested and that exactly the stale entry is lone.

**A wider rule was built, and failed.** It let any first leader of an era excuse missing marks on its vouch. That also mended a voter whose process has never restarted, and `one_vouch_begins_one_era_although_a_voter_has_never_restarted` passed.
But a deposed leader that had rejoined before the marks were lost then kept its stale entry beside a released rival, which is a double spend. Only the second era undoes that entry, as `a_deposed_leader_that_rejoined_too_early_to_judge_its_tail_does_not_keep_it` shows.
So a voter that has not seen the loss in a rejoin still begins a second era.

### Review of that rule

An independent reviewer found that it **opened a double spend with five voters.** Two of them share an entry, the other three replace it and then lose their marks and their newest disks, and the deposed leader's process restarts.
The entry is not lone, so only the second era undid it. The rule now also requires that a majority has all of the log that is not lone, which is always so with three voters. Otherwise a second era begins, as it did before the rule.
`a_deposed_leader_that_rejoined_before_the_vouch_does_not_keep_what_only_a_minority_has` failed without that. A leader that has rebooted instead still keeps such an entry, as the line for operators says.

The condition of the longest log is needed too. A longer log of a later term makes the stale entry look shared, and its holder may go back to an earlier disk before the era. `a_deposed_leader_that_rejoined_beside_a_longer_log_does_not_keep_its_tail` fails without the conditions, and passes with that one alone.

By reading, a move, a split or a reverted machine between the rejoin and the era adds no other case. Whoever releases an entry meanwhile must write marks. Those then contest the tail, or are lost with another number, [with the exceptions of that number](vouch-outlives-its-loss.md#what-is-left).
The reviewer judged the unmarked test of the early rejoin to be stricter, since it has the same script and two more assertions.

A second reviewer read `can_judge_own_tail`, and found no fault. It can only withhold the excuse, which leads to the second era of before. With three voters, the replica and the partner with the longest log are a majority, so it changes nothing once a partner has answered.
