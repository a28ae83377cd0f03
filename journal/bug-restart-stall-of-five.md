# With five replicas and one down, restarts stalled a shard

- **Outcome:** Fixed.
- **Test:** `four_of_five_serve_after_each_has_restarted`, and the attack `old-disk-of-five` with the planted bug `rejoin-on-majority`.
- **Cost:** None.

## How it showed

One node of five was gone, and two others restarted in turn on sound disks. Payments were answered `no_majority` for good, with four replicas up.

## The cause

A rejoining replica waited for every other voter.

## The fix

It now does without a silent voter if every majority has another member that has answered and has itself rejoined. [That trusts no disk.](../docs/replication.md#five-replicas) A silent learner is still waited for.
With two of five down, or two restarting at once while one is down, [the stall remains](bug-restart-stall.md). The models of rejoining do not have this rule; only the simulator checks it.

## Changed tests

The attack `unclosed-split` needs a replica of five that cannot rejoin, or it does not catch the planted bug `close-only-if-applied`. That replica now fails to hear a second voter.
