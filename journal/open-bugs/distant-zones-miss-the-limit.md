# The 10 s hold only for zones within 50 ms of each other

- **Outcome:** Not reached.
- **Test:** None yet.
- **Still open:** The 10 s hold only for zones within 50 ms of each other. We had promised 100. At 25 ms, one run had a p99 of 5.2 s.

It showed in our own runs.

**Cause.** With witnesses, a write takes two round trips between zones, and a contest takes many writes.

**A possible fix, not tried.** We have none yet.
