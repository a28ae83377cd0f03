# About one run of the simulator in 10,000 fails

- **Outcome:** Not traced yet.
- **Test:** `seeds_that_once_failed_keep_the_promises`, which is expected to fail.
- **Still open:** In some seeds a claim outlasts 10 s, clients still wait after the faults, or no move happens.

[A run of 94,000 seeds](../decisions/checking-every-promise.md#94000-more-seeds) found nine. All fail at 9b92fcfe. One was [a false alarm](../fixed-bugs/checker-blames-a-new-shard.md). Two of them, 70015324 and 70051554, have since taken another course, which is no fix.
Any change to the core can do that to the rest, so trace them at 9b92fcfe, and turn each cause into an attack.
