# A node reads only 2,000 old statuses a second

- **Outcome:** Not reached.
- **Test:** None yet.
- **Still open:** A node reads only 2,000 old statuses a second. A client with [about 260,000 waiting](../../docs/protocol.md#limits) is told `rate_limited`. If syncs take 300 ms, a client's limit on open requests also holds a cluster far below its capacity.

It showed in our own runs.

**Cause.** Both are fixed limits: one on reads of the archive, and [one on a client's open requests](../decisions/lines.md).

**A possible fix, not tried.** Let each follow the measured delay.
