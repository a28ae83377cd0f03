# The route of a revived shard keeps the true one from serving again

- **Outcome:** Not reached.
- **Test:** `true_replicas_serve_again_though_their_views_have_the_revived_members`, which is expected to fail.
- **Cost:** None.
- **Still open:** If a revived shard has made more moves than the true one, and the directory has recorded its members, the true replicas stop again at every start, even once the revived ones are gone. They keep their data, and no answer is wrong.

## The cause

[Replicas can tell a fork from a delay](bug-revived-shard-wins.md), but routes still follow the higher version, and nothing takes one back.

## Changed tests

Since answers are held, the revived side's marks [stop the true replicas too](bug-restart-does-not-end-a-fork.md), so the test would have failed even without this bug. It now accepts that loss first, and still fails.

## A fix to try

Let an operator choose a side, with a command that has the chosen shard raise its version beyond the other's and ignore that history's memberships.
