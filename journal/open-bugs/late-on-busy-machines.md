# On busy machines, some runs missed the 10 s for causes that are not traced

- **Outcome:** Not reached.
- **Test:** None yet.
- **Still open:** On busy machines, some runs missed the 10 s for causes that are not traced. Claims and payments took up to 26 s, also beside one narrow link.

It showed in our own runs.

**Cause.** We put these down to starvation, with no proof. They are in [the last check](../decisions/the-last-check.md#every-failure) and [the first whole run of CI](../decisions/ci-time.md#the-first-whole-run).

**A possible fix, not tried.** Trace each.
