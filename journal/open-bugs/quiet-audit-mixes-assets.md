# A quiet audit compares only the sum of all assets

- **Outcome:** Not reached.
- **Test:** None yet.
- **Still open:** A quiet audit compares only the sum of all assets. Errors that cancel between assets would pass it. An audit with workers also trusts whoever can write to `exports/`, and even a drill with workers writes there.

A reviewer (a model) found it by reading the code and the manual.

**Cause.** Shards do not know their coins' assets. Workers pass their results through the archive, and nothing signs them.

**A possible fix, not tried.** Keep a sum for each asset in the shards, and sign the workers' results.
