# In a restored cluster, a follower needed the archive for its first start

Subject: The feed

- **Outcome:** Fixed.
- **Test:** `a_restored_clusters_first_follower_needs_no_archive`, which was expected to fail, and the two tests after it.
- **Cost:** None. The follower and the nodes must both have the fix.

## How it showed

A developer (a model) left it open after fixing [a ledger's first epoch](follower-stops-at-a-split.md). After a restore, or an upgrade from 0.9.0, a feed follower could not make its first start while every store was down. If every disk was lost meanwhile, so were those payments.

## The cause

A new cursor went through the ended epochs, which only the archive has. So did a cursor that the follower had saved before the restore.

## The fix

A new cursor that may skip archived payments begins in the present epoch, if it wants no earlier payment or names that epoch. The follower's scout does the first, and learns the epoch for the main copier. A saved cursor of another epoch is given up.

We had thought that a node would have to keep its first shards' serials for this. It need not: a node that has not reached the archive begins at the fronts of the spools.

Skipping the ended epochs for every reader that sets `may_skip_archived` would have been simpler, but that flag lets a node leave out payments only while the archive is down.
