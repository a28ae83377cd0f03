# While the archive was down, a follower could not pass a split, or make its first start

Subject: The feed

- **Outcome:** Fixed, and later [in a restored cluster](follower-needs-the-archive-to-begin.md) too.
- **Test:** `a_follower_that_has_missed_a_split_needs_no_archive`, which was expected to fail, and the two tests after it.
- **Cost:** One new call between nodes, in format 26.

A developer (a model) found it while fixing [a larger bug](follower-starts-by-the-clock.md). A node moved a follower only to the front of its own replica's spool, and only if no split lay in between. A new cursor also took the first shards from the archive.

All that precedes any spool's front is archived. So a node now moves the follower to the fronts of all the shards that cover its range, and asks other nodes for those that it lacks. In a ledger's first epoch, the genesis names the first shards.
