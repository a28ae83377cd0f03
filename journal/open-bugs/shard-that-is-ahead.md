# While a shard is over four minutes ahead, its coins are refused elsewhere

- **Outcome:** Not reached.
- **Test:** None yet.
- **Still open:** While a shard is over four minutes ahead, its coins are refused elsewhere. Such payments get `too_early`.

A reviewer (a model) found it by reading the code and the manual.

**Cause.** That is the price of [keeping one shard's wrong time from spreading](../fixed-bugs/lead-spreads.md).

**A possible fix, not tried.** We know of none that keeps that protection.
