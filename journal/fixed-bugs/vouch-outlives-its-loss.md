# A vouch for one loss of marks excused the next

Subject: Recovery before witnesses

- **Outcome:** Fixed by [witnesses](../../docs/replication.md). Nothing excuses a missing mark.
- **Test:** On real processes, `a_cluster_that_goes_back_whole_refuses_if_the_archive_has_lost_the_marks`. In [the simulator](../decisions/successors-in-the-simulator.md): the attack `lost-twice`.

The rest of this entry describes clusters without witnesses, which 064f1c65 was the last to have.

- **Outcome then:** Partly fixed.
- **Test then:** `a_follower_does_not_excuse_a_second_loss_by_the_vouch_for_the_first` and `a_vouch_for_a_second_loss_begins_an_era_on_a_voter_that_missed_the_first`, which both failed before.
  So did `a_machine_that_is_reverted_to_the_time_of_a_first_loss_does_not_excuse_a_second`, and `a_first_loss_beside_a_reverted_machine_is_not_passed_over` is their control.
  `a_replica_that_has_seen_the_marks_come_back_needs_no_number_to_notice_a_second_loss`, and `a_loss_keeps_its_number_and_the_next_has_another` on real files.
  `a_reverted_machine_does_not_excuse_a_second_loss_that_leaves_the_register_as_the_first_did`, `two_losses_are_told_apart_although_both_take_the_register` and `two_losses_are_told_apart_although_only_a_round_has_written_in_between` are expected to fail.
- **Cost:** After an accepted loss, each lane reads a member's missing marks once a second until they are back. If a store or its register is lost or replaced meanwhile, that can count as a second loss, and need another vouch. No format changes.
- **What was open:** After `vouch --accept-loss`, a replica takes a second loss of a node's marks for the first if it leaves the archive's register as the first did: both losses took the register from every store, the archive went back to the time of the first, or the marks were lost again before the node's next regular write, about a second after they were back. The replica must also have missed that the marks were back, or be reverted with its memory to before that. A coin can then be spent twice if every holder of its payment is gone or reverted with its memory. To rule that out, restart the nodes in turn once the marks are back, and discard earlier snapshots of their memory.

## How it showed

An independent reviewer of [the rule that shares an accepted loss](replay-undoes-acked-payments.md) wrote this script for the simulator. It runs no ledger.

1. A shard's marks are lost, an operator accepts that, and the nodes write new ones.
2. Much later the leader and one follower release an entry.
3. The leader is lost, that follower is reverted with its memory, and every store loses the marks of both.

Without step 1 the shard waits for a vouch, and then begins an era and replays the archive. With it, the follower led and released a rival in the same era, with no vouch.
A third voter that had had no vouch in step 1 did the same once it was given one for step 3.

## The cause

A replica keeps in memory whose missing marks it may do without. It forgot a node when that restarted, or when one of its own rounds found the marks again. Only a leader makes rounds, so a follower never saw them come back.

## The fix

A replica that excuses a member's marks, or would do so on a vouch, reads them regularly in any role. A reading counts only if it began after they were found missing.
That part was written by the reviewer who found the bug. A second reader, who ran nothing, found it sound: a reading counts the marks as back by the same rule as a round does.

It does not help a replica that has seen nothing in between. So each loss now has a **number**, and a replica excuses a node's marks only while they are missing with the number that it had when it took the vouch.
The archive already held one. A node's entry in the register says how far its folder has got. That stands still while the marks are missing, and rises when the node replaces them.
If a damaged file is the cause, its name serves instead, since that file outlasts the first new write. The stores' numbers are added up. A reader already fetched that entry, so it makes no further call.

The number can only end an excuse, and never grants one.

## What is left

**No fix is possible if the archive goes back to the time of the first loss.** Say that A's marks are missing and the loss has been accepted, and compare two histories from that moment.

1. A never returns.
2. A returns and writes marks, C is paused, and A and B release a payment. Then A is lost, B is reverted with its memory, C wakes, and the stores lose all that was written since.

B and C have the same memory and read the same bytes in both. A and B must release that payment, since a shard serves with one voter away. B and C must serve in the first, since that is what the vouch is for, so they serve in the second. A time limit on the excuse would stop the shard in the first, and does not help if B's clock is reverted too.
This takes A, B and C to be the whole cluster. In a larger one, other nodes could remember that the marks were back. That was not tried.

**A round replaces lost marks without raising the register.** Only the regular write does that. A second loss before then leaves the archive as it was after the first, so the proof covers a reader. A writer could close that gap by raising its entry before such a round passes, which was not tried.

**Two losses that both take the register** both have the number zero. The proof does not cover that. A reader could store a random number beside the missing marks, which the second loss would remove. That was designed, and not built.
A node may write only to a store that is confirmed, and after a restore that can come later than the reading on which a replica takes its vouch. The number would then change under the excuse, and the leader would begin a second era,
which [undoes the last acked payments](replay-undoes-acked-payments.md). If an excuse adopted the first number that it saw instead, a machine that is reverted to before that would still adopt the wrong one.

## Changed tests

The simulator's `lose_marks` now numbers each loss as the register does, and the test of the reverted machine is no longer expected to fail. Its script and assertion are the same.
The scripts as they were, in which two losses look alike, are kept: those of a follower must still pass, and that of the reverted machine is still expected to fail.

## Review

An independent reviewer read how the number is made. A round and a rejoin arrive at the same one, a reading has one only if every store has answered, and neither a restart nor a store that comes to be believed changes it.
Besides the cases under "Cost", it can change while a node's new marks have reached only some stores, which normally ends sooner than a leader uses a vouch.

The reviewer found the gap before the regular write, which the line for operators did not name, and added its test. The proof holds, with the two premises that it now states: a shard serves with one voter away, and no other node is a witness.

The changed tests are as strict. The simulator's `lose_marks` assumes that the regular write has raised the register, for which the unmarked test leaves more than three seconds.
Clearing its register gives both losses one number, so the old scripts still run, with their old assertions.
