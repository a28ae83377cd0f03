# After a fork, the true replicas need an accepted loss to serve again

Subject: Recovery before witnesses

- **Outcome:** Fixed by [witnesses](../../docs/replication.md). Former members cannot seal, so they commit nothing.
- **Test:** On real processes, `founders_on_backups_from_before_every_shard_moved_refuse_and_a_restore_keeps_what_came_later`. In [the simulator](../decisions/successors-in-the-simulator.md): `the_true_members_may_restart_and_move_on_beside_the_former_ones`.

The rest of this entry describes clusters without witnesses, which 064f1c65 was the last to have.

- **Outcome then:** Shown impossible.
- **Test then:** `true_replicas_that_have_stopped_serve_again_after_a_restart`, which is expected to fail. `a_revived_side_may_have_answered_although_no_mark_says_so` is the run that looks the same,
  and `true_replicas_that_have_stopped_serve_again_after_an_accepted_loss` shows the way out.
- **Cost:** None beyond that of [held answers](../decisions/held-answers.md#the-price).
- **What was open:** If former members have revived a shard and both sides have stopped, restarting the true replicas is not enough, even if the other side accepted no payment. They wait for `vouch --accept-loss`. They keep their data, and no answer is wrong.

## How it showed

That test passed until answers were held. Now the revived side's rounds leave marks that the true side lacks.

## Why serving would be unsafe

Take two runs in which the revived side has passed a round, and the archive then fails. In the first, that side accepts nothing. In the second, it acks a payment by the shortcut, as a shard with every voter must in an outage.
Then its nodes are switched off, the archive returns, and the true replicas restart. Their disks and the archive are the same in both runs, so they must act alike. If they serve, the second run spends that payment's coins again.

So it would not help if a mark said where its log's last payment lies: the payment comes after the last mark. Only a rule that never answers without the archive could use that.

## What the proof leaves out

It takes the revived nodes to be gone, as the runbook and the test have it. While they still run, a majority of them could promise to answer nothing more, and show that they had answered nothing.
But those are the disks that have already gone back in time, and can forget that promise in the same way. We did not build on their word, and leave the choice to an operator.

## Review

An independent reviewer read the proof, and found it sound for any rule that answers in an outage, once the revived nodes are gone.
