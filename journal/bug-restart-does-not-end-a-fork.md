# After a fork, the true replicas need an accepted loss to serve again

- **Outcome:** Not reached.
- **Test:** `true_replicas_that_have_stopped_serve_again_after_a_restart`, which is expected to fail. `true_replicas_that_have_stopped_serve_again_after_an_accepted_loss` shows the refusal and the way out.
- **Cost:** None beyond that of [held answers](held-answers.md#the-price).
- **Still open:** If former members have revived a shard and both sides have stopped, restarting the true replicas is not enough, even if the other side accepted no payment. They wait for `vouch --accept-loss`. They keep their data, and no answer is wrong.

## How it showed

That test passed until answers were held. Now the revived side's rounds leave marks that the true side lacks.

## The cause

A mark has a position and a hash, and does not say whether any client was answered. If one was, the true side would spend the same coins again. So it waits for an operator in both cases.

## A fix to try

Let a mark say where its log's last payment or claim lies, so that a history with none since the fork can be passed over. The other side must then be unable to answer later, which needs a model.
