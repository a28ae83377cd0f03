# A claim outlasts 10 s when its shard's majority includes one very slow follower

- **Outcome:** Not reached.
- **Test:** `claims_end_when_a_majority_includes_one_very_slow_follower` in the simulator, expected to fail.
- **Cost:** None.
- **Still open:** If one of a shard's three nodes is dead and another stands still for a second or more at a time, the shard can be without a leader, and claims can last about 20 s. The scenario `slow-survivor` still excuses those shards.

## How it showed

With the excuse taken out of `slow-survivor`, an independent reviewer saw a shard have no leader for 17 s, and a claim last 20 s.

## The cause

A leader steps down when its one follower is silent for 700 ms, and the next election needs that same follower. The follower also counts time in turns, so it is late to miss a dead leader.
