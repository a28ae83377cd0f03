# Without witnesses, a salvage can miss that both holders of an ack have lost it

- **Outcome:** Not reached.
- **Test:** None yet.
- **Still open:** Without witnesses, a salvage can miss that both holders of an ack have lost it. One's log was damaged and it has since had a snapshot, and the leader's disk is lost. The plan then does not count the shard as `unproved`.

A reviewer (a model) found it by reading the code and the manual.

**Cause.** A replica counts as sound again once it has a snapshot, though the later entries have not arrived. [The fix for annexes](../fixed-bugs/damaged-annex-leaves-no-trace.md#what-cannot-be-seen) has more.

**A possible fix, not tried.** Keep the doubt until the log has caught up.
