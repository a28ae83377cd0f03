# A snapshot can replace a replica that saw a lost history only for a moment

- **Outcome:** What [the fix for forks within a term](../fixed-bugs/fork-within-a-term.md) leaves.
- **Test:** `nor_does_it_replace_an_absent_replica_that_came_back_only_for_a_moment`, in the simulator's `witnessed` tests, which is expected to fail.
- **Still open:** A leader, a follower and the witnesses are all reverted with their memory, to a time when the third replica was absent or thousands of entries behind. If that one got some of the lost entries, but no note of its return, and then stays away for 4,096 entries, it is overwritten.

The history that goes on has no sign that the replica was ever back, so its log may end at any index since it left. Telling every such end from a sound one takes something of each entry, for as long as the replica is away.
Stopping each replica whose last hash is unknown would also stop a sound one whose acks were lost.
