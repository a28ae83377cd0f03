# `status --restartable` allowed restarts that stalled shards

Subject: Operations

- **Outcome:** Fixed.
- **Test:** `a_zone_that_holds_a_majority_may_not_be_restarted` and `no_restart_is_allowed_while_a_disk_hangs_even_if_payments_are_few`, in the cluster's tests.
- **Cost:** A refusal can take 2 s longer. A cluster with one or two zones is never restartable by zone, and must ask with `--one-node`.

## How it showed

It said yes after a lost zone's replicas had been rebuilt in the other two, and while one node's syncs hung under a light load. Payments failed after the restart.

## The cause

It never looked at zones. And it took a lag of under 64 entries for health, which a hung disk keeps for a long time if payments are few.

## The fix

Every group must keep a majority without each of its zones. Each leader waits up to 2 s until all its voters have stored what it had applied when it was asked.

## Review

An independent reviewer read the fix, and ran no attack of their own. They found no fault: a group whose voters have not stored the entry in time is left out of its leader's answer, which makes the answer no.
