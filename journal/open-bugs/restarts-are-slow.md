# A restart can replay its log for 23 s

- **Outcome:** Not reached.
- **Test:** None yet.
- **Still open:** A restart can replay its log for 23 s. A second fault meanwhile cost 11.7 s. A returning node may take clients too early, and a full one said `ledger_full` for 25 s.

It showed in our own runs.

**Cause.** The log since the last checkpoint is replayed before the node serves. Where nodes share the leading, one that was only cut off [takes clients while it catches up](../decisions/catching-up.md).

**A possible fix, not tried.** We have none yet.
