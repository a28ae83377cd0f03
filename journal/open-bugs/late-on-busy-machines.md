# On busy machines, some runs missed the 10 s for causes that are not traced

- **Outcome:** Not reached.
- **Test:** None yet.
- **Still open:** On busy machines, some runs missed the 10 s for causes that are not traced. Claims and payments took up to 26 s, also beside one narrow link.

It showed in our own runs.

**Cause.** We put these down to starvation, with no proof. They are in [the last check](../decisions/the-last-check.md#every-failure) and [the first whole run of CI](../decisions/ci-time.md#the-first-whole-run).

**A possible fix, not tried.** Trace each.

## Sixteen scenarios at once

On a machine where a scenario takes four cores, [sixteen at once, with builds beside them](../decisions/ci-time.md#on-a-machine-where-waking-a-thread-costs-more), had claims of up to 217 s and thousands of payments in doubt. Eight at once pass.
We have not traced why the clusters fall so far behind. To see it, give the scenarios a weight of 2 in `.config/nextest.toml`.
