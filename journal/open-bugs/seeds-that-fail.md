# About one run of the simulator in 10,000 fails

- **Outcome:** Not traced yet.
- **Test:** `seeds_that_once_failed_keep_the_promises`, which is expected to fail.
- **Still open:** In some seeds a claim outlasts 10 s, clients still wait after the faults, or no move happens.

[A run of 94,000 seeds](../decisions/checking-every-promise.md#94000-more-seeds) found nine. All fail at 9b92fcfe. One was [a false alarm](../fixed-bugs/checker-blames-a-new-shard.md). The others have since taken another course, which is no fix.

Two symptoms depend on the settings that a seed draws, and the test now runs other seeds with those (`Scenario::StormLike`).

| settings of | what other seeds show |
| --- | --- |
| 70042868 | In 4 of 33, no move happens. These have three nodes for three replicas. In one more, a replica has not caught up after 120 s. |
| 70036199 | Clients still wait after 30 s, in seeds 4 and 8. These lose a tenth of all messages. |
| 70007169, 70015324, 70036406, 70042391, 70051554 and 70062326 | Nothing, in a search of 75 s each. |

So no test now shows the five in which a claim outlasted 10 s. Trace them at 9b92fcfe, and turn each cause into an attack.
