# The target for speed is missed

- **Outcome:** Partly fixed, by [a few milliseconds](../decisions/five-small-changes.md).
- **Test:** None yet.
- **Still open:** The target for speed is missed. p99 is up to twice its 100 ms, and two million payments a second are not carried. [The figures](../../docs/performance.md#the-full-ledger) do not include a storm of rivals beside a sweep at the peak, or a day's audit.

It showed in our own runs.

**Cause.** [Where the time goes](../decisions/where-the-time-goes.md) has the measurements. One chain makes 49,547 of 50,000 links a second.

**A possible fix, not tried.** That entry lists what stands in the way.
