# A snapshot could replace a replica that saw a lost history only for a moment

Subject: Replication, splits and moves

- **Outcome:** Fixed in format 27.
- **Test:** `nor_does_it_replace_an_absent_replica_that_came_back_only_for_a_moment`, in the simulator's `witnessed` tests, with the planted bug `replace-in-doubt`; and `a_replica_with_a_payment_that_its_shard_has_lost_stops_and_keeps_it`, on whole lanes.
- **Cost:** A replica whose end the lineage cannot place hashes its spool, and may wait for the archive.

This is what [the fix for forks within a term](fork-within-a-term.md) left. A leader, a follower and the witnesses are all reverted with their memory, to a time when the third replica was absent or thousands of entries behind.
If that one had got some of the lost entries, but no note of its return, and then stayed away for 4,096 entries, it was overwritten. A removal deleted it likewise.

The history that goes on has no sign that the replica was ever back, so its log may end at any index since it left. We thought that telling every such end from a sound one takes a hash of each entry, for as long as the replica is away.
A reviewer (a model) pointed out that the spool and the archive already have every payment by position. [The replica now compares its payments with those](../decisions/comparing-before-a-snapshot.md).
