# With five replicas and one down, restarts stalled a shard

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `four_of_five_serve_after_each_has_restarted`, and the attack `old-disk-of-five` with the planted bug `rejoin-on-majority`.
- **Cost:** None.

## How it showed

One node of five was gone, and two others restarted in turn on sound disks. Payments were answered `no_majority` for good, with four replicas up.

## The cause

A rejoining replica waited for every other voter.

## The fix

It now does without a silent voter if every majority has another member that has answered and has itself rejoined, and those members are a majority. [That trusts no disk.](../retired/replication-without-witnesses.md#five-replicas) A silent learner is still waited for.
With two of five down, or two restarting at once while one is down, [the stall remains](restart-stall.md). The model of an election among five voters has this rule. The model of moves and splits does not, since it has three voters.

## Changed tests

The attack `unclosed-split` needs a replica of five that cannot rejoin, or it does not catch the planted bug `close-only-if-applied`. That replica now fails to hear a second voter.

## Review

An independent reviewer reasoned through twins, forgotten votes, stale answers, dropped replicas, splits and each kind of change of membership. The rule was [unsafe with four voters](two-of-four.md), which is now fixed.
They added it to the model `two_twins`, where it holds in 3.5 million states, and where rejoining on a bare majority is caught. That model has no logs and no changes of membership.
The change to `unclosed-split` restores the situation that the attack was written for, and removes no check.
