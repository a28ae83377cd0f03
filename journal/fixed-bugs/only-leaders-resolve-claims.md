# A claim never ended if its shard's leader could not reach the home

Subject: Claims and rivals

- **Outcome:** Fixed.
- **Test:** `a_claim_ends_although_its_leader_cannot_reach_the_home` and `claims_end_whatever_ails_a_minority` in the simulator, and `a_release_is_logged_only_if_its_ticket_is_on_the_claim_or_on_its_way`.
- **Cost:** Each follower sends one Abort a second for each ticket on a claim that it has seen for 5 s. On very slow disks that can abort a live attempt, which the leader would have given a little longer.

## How it showed

A leader kept its followers, but was cut off from every replica of a payment's home. Both shards had their majorities, and the coin was still held after 42 s.
With random lasting faults of one replica in each shard, an independent reviewer saw claims outlast 10 s in 101 simulated runs of 1,000.

## The cause

Only the leader resolved claims. It could take a detour through a follower of the home, but only through one that it could reach.

## The fix

Followers resolve claims that are 5 s old too. That is safe from however old a state: the home decides, `Dead` is final for a ticket, and `Accepted` is final for
a payment. A leader drops a Release whose ticket is neither on the claim nor queued, so a follower that is behind adds nothing to the log.
On real processes the owner now spends the coin after 5.2 s.

## Review

An independent reviewer read the fix against followers that are stale, rejoining, forked or from before a split, and against `TooOld`, and found no wrong answer. A Settle names only a coin, but is sent only when
the home has accepted a payment that spends it. `claims_end_whatever_ails_a_minority` had 100 seeds where the test that first showed the bug had 200. It has 200 again, and passes.
