# A replica that gives up its state does not compare the entries that it has not applied

- **Outcome:** Not reached.
- **Test:** None yet.
- **Still open:** A replica that gives up its state does not compare the entries that it has not applied. If the rest of its shard has forgotten them, their last copy is deleted.

A reviewer (a model) found it by reading the code and the manual.

**Cause.** [The comparison](../../docs/replication.md#giving-up-a-state) covers only applied payments.

**A possible fix, not tried.** Compare the log's tail too.
