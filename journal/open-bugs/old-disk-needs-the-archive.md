# A replica on an old disk may need the archive to catch up

- **Outcome:** Not reached.
- **Test:** None yet.
- **Still open:** A replica on an old disk may need the archive to catch up. If the archive and another replica are down, its shard stops once the annex is full.

A reviewer (a model) found it by reading the code and the manual.

**Cause.** It must compare its payments with its shard's before it [gives up its state](../../docs/replication.md#giving-up-a-state), and the older ones are only in the archive.

**A possible fix, not tried.** Keep the old state aside, and catch up beside it.
