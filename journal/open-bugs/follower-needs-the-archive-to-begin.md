# A follower needs the archive for its first start, and to pass a split that it missed

- **Outcome:** Partly fixed.
- **Test:** `a_follower_that_has_missed_a_split_needs_no_archive`, which is expected to fail.
- **Cost:** None.
- **Still open:** While every store of the archive is down, a follower cannot make its first start, or read a shard whose split it has missed. It raises its alarm. If every disk is lost meanwhile, so are those payments.

## The cause

This is what is left of [a larger bug](../fixed-bugs/follower-starts-by-the-clock.md), and its developer (a model) found it while fixing that.
A place in the feed needs its shard's serial. Once the source has trimmed a split, only the archive says where the new stream begins.

## What we tried

A node moves the follower to the front of its own replica's spool. That fixed every restart with no split in between. The new shard may be on other nodes, whose answer `Trimmed` does not say where their spool begins. Adding that takes a new format.
