# Nodes dropped payments into clones of every store, although the witnesses had the true ones

Subject: The archive

- **Outcome:** Fixed, in format 26. [Witnesses on the clones too](../limits/clones-of-every-store.md) remain.
- **Test:** `nothing_is_dropped_into_clones_of_both_stores`, which was expected to fail.
- **Cost:** Every 10 s, each node dials about three witnesses for each store, and each of those makes one read. A node's first upload waits for one witness's answer. Uploads stop if the witnesses that answer have copies of every store.

## The cause

A reviewer (a model) found it by reading. A clone of a store's server keeps the inodes and times by which [an original](complete-copies.md#originals) is known. Only nodes looked for each other's probes, so a majority of them on clones confirmed each other.

## The fix

A second reader (a model) proposed to ask the witnesses. Each check of a store now has them look for the node's probe too. A node loses its leave to write, and to vouch for a write, if they deny all of its stores.
One denied store is no reason to stop, since every write goes to the other too. A witness whose stores all fail, or have been moved away from, has no say. [At first, one failed store lifted a denial.](outage-lifts-the-denial-of-clones.md)

We did not let one dissenting node or witness forbid trimming. One wrong mount would then leave every new payment on the disks alone.
