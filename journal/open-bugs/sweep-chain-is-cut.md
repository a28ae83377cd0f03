# After a minute, the planner splits a busy sweep's slot, and the chain slows to a few hundred links a second for good

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/sweep-chain-is-cut.py), which is expected to fail.
- **Still open:** After a minute, the planner splits a busy sweep's slot, and the chain slows to a few hundred links a second for good. Turning `balancing` off prevents it.

An independent tester (a model) showed it on real processes.

**Cause.** A link keeps only two bytes of its head's ID, so `Shard::median_of_load` finds a point inside the slot. Half the links then have their head on the other shard, and go one after another.

**A possible fix, not tried.** Do not cut a slot whose load is one chain.
