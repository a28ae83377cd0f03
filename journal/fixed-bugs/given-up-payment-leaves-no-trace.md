# A payment that was given up can come back if the archive has no trace of that restore

Subject: Recovery before witnesses

- **Outcome:** Fixed by [the restore](../decisions/restore.md). A disk of the old cluster cannot join the new one, and its witnesses have retired.
- **Test:** On real processes, `a_payment_that_was_given_up_does_not_come_back_although_the_marks_are_lost` and `a_payment_that_was_given_up_does_not_come_back_while_its_coin_is_free`.

The rest of this entry describes clusters without witnesses, which 064f1c65 was the last to have.

- **Outcome then:** Partly fixed.
- **Test then:** `a_payment_that_was_given_up_does_not_come_back_although_the_archive_has_no_trace_of_the_first_restore` and
  `a_payment_that_was_given_up_without_a_trace_does_not_come_back_while_its_coin_is_free`, on real nodes. `a_second_accepted_loss_waits_for_the_directory_and_skips_the_era_of_its_route` and
  `a_lost_view_counts_as_current_only_once_it_has_the_routes_of_the_restored_directory` cover the wait of the vouch, and `a_replay_waits_for_its_era_to_be_recorded_while_the_directory_answers_however_slowly` that of the replay.
  `a_payment_that_was_given_up_without_a_trace_does_not_come_back_although_the_directory_goes_back_too` is expected to fail.
- **Cost:** A vouch for the whole disk accepts no loss in a shard while its node does not hear the directory. A replay begins only once a directory that answers has recorded its era, or after 10 s.
  [The cost of a missed era](../fixed-bugs/given-up-payment-returns.md) is now paid without marks too: a loss that is accepted on disks which never saw an earlier one loses every payment that is only on those disks.
- **What was open:** A restore can lose a payment, whose coin a rival then spends. If a loss is later accepted on a disk that still has that payment, both payments are accepted, but only if nothing shows the first restore.
  Every store must have lost that shard's marks and have nothing later in its stream, not even an idle watermark. The directory must also have gone back to before the first restore or never have recorded it, or be silent while the vouch names the shard.

## The cause

[The two checks](../fixed-bugs/given-up-payment-returns.md) were the attempt. Each needs something that the first restore has left in the archive: a mark of its era, or a watermark that is later than the payment. A clock that was behind also spoils the second.
Without marks, such a clock can also [hide a spend](../fixed-bugs/second-restore-skips-spends.md) from the second replay, if the shard's own stream has no record from the time in between. The test does not show that form.

## The fix

The directory keeps a third trace. A shard's route has its membership, which names the term that made it, and each era makes a new one. So an accepted loss now gives up the era of any membership that the replica has heard of,
as well as those of the marks and of its log. The log that goes on is then seen to have missed an era, and the replay undoes what the archive lacks.

That needs the route to be there, and to be known in time.

- **A vouch for the whole disk waits for the directory,** until the lane has all of its facts. The directory itself waits for no shard, so a restore of the whole cluster gets through. A vouch that names the shard does not wait,
  since a shard must be able to come back without the directory.
- **A replay waits until the directory has recorded its era,** since it is the replay that frees the coins. It does not wait for a directory that is silent, or for more than 10 s, since one that has gone back records no route whose members it does not know.

No format changes. The directory now also asks for another report at once from a node whose view it has yet to pass, which is how that node knows that it is not up to date.

## An attempt that failed

The commit "Try comparing the inputs of the spool with the other streams before a shard resumes" undoes the spool from its first payment that has a rival in the archive. It ran once on two real nodes.

| The rival is accepted | as it is | with the comparison |
| --- | --- | --- |
| between the two restores | both are accepted | the payment is undone |
| after the second restore | both are accepted | **both are accepted** |

- **There may be no rival yet.** The first restore has freed the coin on its own shard. That shard takes no part in the second, so nothing tells it that the coin is spent again. No reading of streams can find that.
- **A rival that is only in another spool is missed too.** A fence would bring it into the archive, but a shard takes fences only once it has resumed. Two shards that compare would wait for each other.
- **Every restore would pay.** A shard with anything in its spool would read the other streams twice, and the first time with no logged progress, while the other shards wait for it.

So we took it out again.

## What is left

If the directory goes back too, the rival in another stream is the only sign. One could ask the shards of the spool's inputs whether those coins are spent, in addition to the comparison. That needs new requests which a replaying shard can answer, and an order among the shards that replay at once. We did not build it.

Undoing the whole spool whenever marks are missing is no fix. It would lose acked payments in every restore without marks, also in the usual one that no other has preceded. And marks that have gone back are not seen to be missing.

## Review

An independent reviewer read the test of the late rival. The three older tests that share its script take the same steps as before. It checks outside its marker that the rival is accepted.
So a fix that keeps the first payment and rejects the rival also turns it red, and would have to change that check.

With the fix, the two tests that were expected to fail assert the same without their markers. Their script has gained a branch for the directory's disk, and takes the same steps for them.

A second reviewer confirmed that, by reading. Neither depends on a race that is likely to be lost: the directory's node stays up, and the home's is killed only after a replay that has waited for its route to be recorded.
The two tests of the vouch's wait fail if the route's era, the wait, the agent's check or the directory's request for another report is taken out, each by itself.

- **The replay's wait had no test, and ended at the directory's first delay of 200 ms.** It sent a report every 50 ms, and four that are unanswered make the directory count as silent. It now hurries a report only once the last is answered. The new test failed before.
- The wait of the vouch made it likelier that [one vouch begins two eras](replay-undoes-acked-payments.md#review).
- A replica that is chosen after its partners does not give up their new era. That had no test, and `a_true_replica_that_is_chosen_after_its_partners_begins_no_second_era` fails without it.

By reading, no era is skipped falsely on the newest disks. A membership is heard of only once its entry is committed, so the next leader's log has that era. A new shard's membership is no later than its split, and a route that is a guess names no term.
No restore waits for good, since the directory waits for no shard, and a vouch that names the shard does not wait.
