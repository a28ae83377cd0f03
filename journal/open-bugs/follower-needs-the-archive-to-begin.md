# In a restored cluster, a follower needs the archive for its first start

- **Outcome:** Partly fixed: [a missed split, and a ledger's first epoch](../fixed-bugs/follower-stops-at-a-split.md).
- **Test:** `a_restored_clusters_first_follower_needs_no_archive`, which is expected to fail.
- **Cost:** None.
- **Still open:** After a restore, or an upgrade from 657d967a, a follower cannot make its first start while every store of the archive is down. It raises its alarm. If every disk is lost meanwhile, so are those payments.

A new cursor goes through the ended epochs, which only the archive has. To begin in the present one, a node would have to keep its first shards' serials, and the feed would have to let a follower leave out whole epochs. We have not tried that.
