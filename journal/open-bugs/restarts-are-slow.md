# A full node takes over 10 s to restart

- **Outcome:** Partly fixed. [A start now takes less than half as long](../decisions/quicker-starts.md) on one machine. On [separate ones](../decisions/where-the-time-goes.md#restarts) it took 23 s, and now takes 13 to 14.
- **Test:** None yet.
- **Still open:** A node with 110 million coins takes 13 to 14 s to restart on two cores, and a second fault meanwhile stops its shards. A returning node may take clients too early, and a full one said `ledger_full` for 25 s.

It showed in our own runs.

**Cause.** The checkpoints are loaded, and the log since then is replayed, before the node serves. Where nodes share the leading, one that was only cut off [takes clients while it catches up](../decisions/catching-up.md).
In a team with one leader it tells them that it is catching up, and since 7d18512b they leave it. The 8 s that this had cost were measured before that.

**A possible fix, not tried.** A replica could vote and store entries while its state is still loading.
