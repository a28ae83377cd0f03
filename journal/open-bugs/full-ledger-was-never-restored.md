# A restore of 4 billion coins with no export has never been run to its end

- **Outcome:** Partly fixed.
- **Test:** None yet.
- **Still open:** A restore of 4 billion coins with no export has never been run to its end. A day's audit at the peak is not measured either.

It showed in our own runs.

**Cause.** Its [first check took 22.5 minutes](../decisions/where-the-time-goes.md#the-second-restore), and its workers swamped the stores with reads.

**What was done.** [It now counts once, with fewer and larger reads](../decisions/restore-counts-once.md). By arithmetic it takes 24 of its 30 minutes. That has yet to be run.
