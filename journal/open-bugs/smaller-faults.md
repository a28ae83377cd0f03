# Several smaller faults are known from reading

- **Outcome:** Not reached.
- **Test:** None yet.
- **Still open:** Several smaller faults are known from reading. They include a torn write that can cost a replica, a feed call that fails if a store dies in mid-segment, and Java's refusal of `#zone`.

A reviewer (a model) found it by reading the code and the manual.

**Cause.** [The suspected faults](../untested.md) list these and others. A start on a full disk stops, and a stall of shared storage for 30 s ends every node on it. A freeze counts against the limit even for owners who are frozen already. An early registration of an asset is refused. In a store whose creates can race, a change of a webhook can be overwritten for some seconds. Loading a dump needs a stopped index, and after two restores a webhook may get earlier payments too.

**A possible fix, not tried.** Give each a test, and then an entry of its own.
