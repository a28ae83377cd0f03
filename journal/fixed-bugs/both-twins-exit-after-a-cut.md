# A hung process that reaches only a new shard can still take its stand-in with it

Subject: Replication, splits and moves

- **Outcome:** Fixed by [witnesses](../../docs/replication.md).
- **Test:** In [the simulator](../decisions/successors-in-the-simulator.md): `a_hung_process_does_not_take_its_stand_in_with_it`.

The rest of this entry describes clusters without witnesses, which 064f1c65 was the last to have.

- **Outcome then:** Tried and failed.
- **Test then:** `a_hung_process_that_long_hears_only_of_the_new_shard_does_not_take_its_stand_in_with_it`, which is expected to fail.
- **Cost:** None.
- **What was open:** If a hung process wakes, and for 2 s reaches a new shard but none of the other groups of that lane, it supersedes its stand-in in the new shard. Both then exit, and an operator must start one again. No answer is wrong.

## The cause

[The process waits](../fixed-bugs/both-twins-exit.md) to hear from its other groups, but only for 2 s, and not at all if the lane has none.

## Attempts that failed

With a wait of 5 s, the attack `twin-of-learner` stalled: a shard waited for a replica whose other groups were cut off. With no bound, one group that has lost its majority would stall others that have theirs.
One order of starts for all of a node's groups would need no wait. We did not build it, since it changes the rules on which safety rests, to save a restart.
