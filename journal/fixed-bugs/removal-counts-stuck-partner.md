# A removal counted on a partner that stored nothing

Subject: Replication, splits and moves

- **Outcome:** Fixed.
- **Test:** The attack `hung-partner`, which failed 8 seeds of 8 before the fix and none of 40 after. `a_partner_that_does_not_hear_its_leader_does_not_count`
  in the directory's tests, and `a_replica_with_entries_that_its_group_has_lost_stops_and_keeps_them` in the simulator's.
- **Cost:** A removal, or the replacement of a disk, waits while a partner that it needs has a sync that has taken over 2 s.

## How it showed

An independent reviewer found it in [the rule for giving up a disk](remove-destroys-shards.md). One node of a shard was down, and a follower's log hung.
The shard committed nothing, and yet the first node was removed. A disk that hangs is likely to be dying, and the shard would then have had one copy left.

## The cause

The rule counted any follower that had once become current and was in its leader's term. So is one whose log hangs, one that has stopped because it has
another history than its group, and one that is cut off from its leader.

## The fix

A replica's report says whether it is dependable, which the first two are not. A follower must also name the leader. A hang shows only once a write has waited for 2 s,
so a disk that hangs just before a removal is like one that fails just after it.

## Review

A second independent reviewer read the rule against every state in which a replica keeps its leader but does not serve. One was missing: [a shard that contradicts the archive](removal-counts-rolled-back-shard.md), which is now fixed.
The directory's model only gained a way to cut a node off, and the simulator's test only gained assertions.
