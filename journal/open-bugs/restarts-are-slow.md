# A full node takes about 10 s to restart

- **Outcome:** Partly fixed. [A start now takes less than half as long](../decisions/quicker-starts.md) on one machine. It took 23 s on separate ones, where it has not been timed again.
- **Test:** None yet.
- **Still open:** A node with 110 million coins takes 9 to 12 s to restart on two cores, and a second fault meanwhile stops its shards. A returning node may take clients too early, and a full one said `ledger_full` for 25 s.

It showed in our own runs.

**Cause.** The checkpoints are loaded, and the log since then is replayed, before the node serves. Where nodes share the leading, one that was only cut off [takes clients while it catches up](../decisions/catching-up.md).
In a team with one leader it tells them that it is catching up, and since 7d18512b they leave it. The 8 s that this had cost were measured before that.

**A possible fix, not tried.** A replica could vote and store entries while its state is still loading.
