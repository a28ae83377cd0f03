# A very late Commit from a validator whose clock is ahead can use a claim that a restore has lost

- **Outcome:** Tried and failed.
- **Test:** `a_commit_that_rests_on_a_forgotten_claim_is_refused_although_its_validators_clock_is_ahead`, in the ledger's tests, which is expected to fail. It has not been seen on real nodes.
- **Cost:** None.
- **Still open:** If one shard goes back with `vouch --accept-loss` while the others stay up, a Commit that is delayed for the whole of that restore can spend a coin twice, provided that its validator's tickets are ahead of the restored node's clock by more than the delay.
  A cold restore, which stops every node, is not affected.

## The cause

[The fence](bug-replay-trusts-clocks.md) aborts the tickets up to one that the restored node draws. That node has forgotten which tickets it granted claims to, so it can bound them only by its clock.

## Attempts that failed

The fence was the attempt, and it closes the case in which clocks agree. A margin would only move the bound. Nor can the home judge by the Commit's `after`, which is the latest of its grants' watermarks, and also comes from clocks.

## A fix to try

Let each grant carry the era of its shard, and each Commit the eras of its grants. A fence then names the sender's range and new era, and the home refuses a Commit with an older grant from that range. That changes every grant and Commit.
