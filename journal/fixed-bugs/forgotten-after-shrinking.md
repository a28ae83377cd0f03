# After a voter was removed, one damaged or old disk could lose an acked payment

Subject: Replication, splits and moves

- **Outcome:** Fixed.
- **Test:** The simulator's attacks `dropped-after-shrinking`, `old-after-shrinking` and `dropped-tail-of-two`.
- **Cost:** In a group of two voters, a dropped replica whose log was ahead of its partner's waits for a vouch that accepts a loss, even if those entries were never committed.

## How it showed

An independent reviewer had a leader remove a silent voter. That voter came back in time to commit a payment and its own removal, while the third was cut off. The leader's replica was then dropped
for damage, or its disk was rolled back. It elected the third voter, and the accepted payment was `not_found`, on 20 of 20 seeds of either attack.

## The cause

Rejoining took the other voter of two to hold all that was committed. But the entries up to a removal are committed by a majority of the voters *before* it, and the removed voter is no longer asked.
So the replica read no marks, and a dropped replica ignored the end of its own lost log.

## The fix

A rejoining replica is fenced at least at the entry that made the newest membership that it knows. A leader proposes nothing while a change is pending, so that covers every payment
that the removed voter helped to commit. The exception for dropped replicas in groups of two is gone, since it also trusted a partner that had itself been dropped or rolled back.

## Review

A second independent reviewer read both changes, and found no fault. They ran no attack of their own. The entry that made a membership is committed, so every rightful leader has it, and the fence cannot stall a sound group.
A shard that is split off goes on from its source's position, so the entry that it inherits is below its own log. A vouch that accepts a loss lifts the fence in the next round. No existing test was weakened.
