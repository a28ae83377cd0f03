# The holder of a move that was given up stops the shard

- **Outcome:** Tried and failed.
- **Test:** `a_lone_holder_of_a_move_that_was_given_up_does_not_stop_the_group`, which is expected to fail.
- **Cost:** None.
- **Still open:** If the entries that `vouch --accept-loss` gave up include a move, and a node that holds them comes back before the shard has made more changes of members than it lost, the shard may stop with the alarm of a fork. Every replica keeps its data.

## The cause

The lost membership has the higher version. It has removed one of the present members, and routes follow it, [as they follow a revived shard's](bug-revived-route-outlasts-its-shard.md).

## Attempts that failed

[Letting the later era prevail](bug-given-up-history-serves.md) helps only once it has the higher version too. Before that, its members would go on under routes that name the other side.

## A fix to try

Let the first entry of an era raise the membership's version by more than can have been lost. The holders are then former members like any others.
