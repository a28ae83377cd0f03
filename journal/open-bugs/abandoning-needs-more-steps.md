# An abandonment needs further steps

- **Outcome:** Not fixed. The command and the runbook name both steps.
- **Test:** `shards_go_on_once_witnesses_are_abandoned_beside_a_lost_store` and `an_abandonment_that_is_long_over_bars_no_rebuild`, which are expected to fail.
- **Cost:** None.
- **Still open:** Beside a lost store, `witness abandon` succeeds but shards wait for `give-up-store`. If abandoned witnesses come back and are never replaced, a new disk for their survivor bars `node rebuild` and `plan --retire`.

An independent tester of [the notes](../decisions/notes-in-the-stores.md) (a model) found both. Both are refusals, and neither was in 9b92fcfe.

A shard takes an abandonment for a restart of most witnesses, and so waits for every store. `--nothing-else-survives` could write the waiver that ends that wait. We did not build that: a waiver rests on the word that no *node's* disk went back, which an abandonment does not give.

A note does not say when its abandonment ended, so its survivor's disk is needed for as long as a roster has an abandoned witness. A roster that was committed later could end that, if the note had each group's roster number.
It is not enough that the roster names a running start of that witness other than the survivor. That start may be the earlier one, which was only paused.
