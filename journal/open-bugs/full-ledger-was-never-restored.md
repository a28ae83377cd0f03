# A restore of 4 billion coins with no export has never been run to its end

- **Outcome:** Not reached.
- **Test:** None yet.
- **Still open:** A restore of 4 billion coins with no export has never been run to its end. It misses its 30 minutes. A day's audit at the peak is not measured either.

It showed in our own runs.

**Cause.** Its [first check took 22.5 minutes](../decisions/where-the-time-goes.md#the-second-restore), and its workers swamped the stores with reads.

**A possible fix, not tried.** Pace the workers' reads, and run it to its end.
