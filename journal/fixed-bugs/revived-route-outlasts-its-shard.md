# The route of a revived shard kept the true one from serving again

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `true_replicas_serve_again_though_their_views_have_the_revived_members` and `true_replicas_serve_again_after_the_revived_shard_has_replaced_all_its_members_and_its_marks_are_lost`.
  `an_accepted_loss_that_does_not_name_the_shard_chooses_no_side` and `one_replica_that_is_chosen_beside_a_serving_shard_does_not_disturb_it` guard its limits.
- **Cost:** It takes an operator, and the chosen shard begins a new era, with the replay that follows. `--accept-loss` for a named shard can now be given to the wrong side of a fork, which used to stay stopped.

## How it showed

A revived shard had made more moves than the true one, and the directory had recorded its members. The true replicas then stopped at every start, even once the revived ones were gone, and no command helped.

## The cause

[Replicas can tell a fork from a delay](revived-shard-wins.md), but routes follow the higher version, and nothing took one back. A replica stops when it hears of such a membership, and a stopped replica ignored every vouch.

## The fix

A replica cannot know whether the other side is gone or only cut off, so an operator must say. If it has stopped for nothing but a membership that it heard of, it goes on when the loss is accepted for its shard by name.
It gives up the present era even if no mark requires that. [The new era raises the version](lost-move-stops-the-group.md) beyond the other side's, so routes follow the chosen history and later starts need no operator.

A replica that has met the other side, or whose log a leader has contradicted, stays stopped until its next start. An accepted loss for a whole disk chooses nothing, since its operator may have other shards in mind while the other side serves.

## Changed tests

Since answers are held, the revived side's marks [stop the true replicas too](restart-does-not-end-a-fork.md), so the test was changed to accept that loss first.

`true_replicas_serve_again_though_their_views_have_the_revived_members` now names the shard in that command, and fails in the same way without the fix. It also checks that the true history's payment is there, that its version is
the higher one, and that it serves after one more restart. It has moved to `revived_routes.rs`.

## Review

An independent reviewer read the rule for a replica that resumes beside a living rival, and for a vouch that lasts through several stops. They found nothing beyond the cost above.
The changed test asserts more than before. It gives a different command, and `an_accepted_loss_that_does_not_name_the_shard_chooses_no_side` pins what the old one does.
