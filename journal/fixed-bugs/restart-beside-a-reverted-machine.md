# A restart in an outage does not stop two machines that have gone back in time

Subject: Recovery before witnesses

- **Outcome:** Fixed by [witnesses](../../docs/replication.md). It needed the shortcut.
- **Test:** In [the simulator](../decisions/successors-in-the-simulator.md): the attack `restart-beside-reverted`; `a_twin_beside_a_forgetful_leader_loses_no_ack`.

The rest of this entry describes clusters without witnesses, which 064f1c65 was the last to have.

- **Outcome then:** Shown impossible.
- **Test then:** `a_restart_beside_a_reverted_machine_releases_no_rival_in_an_outage`, `a_machine_that_a_shard_has_left_releases_no_rival_by_restarting_beside_a_reverted_one` and
  `a_clone_with_its_memory_that_restarts_loses_no_answer_beside_an_old_disk`, which are expected to fail.
- **Cost:** None.
- **What was open:** If two machines of a shard are reverted with their memory while the archive is out, and the third lacks a payment, its coins can be spent again even if one of the two restarts its process. One of the two may instead be a machine whose disk was copied and vouched for elsewhere, or one that was cloned with its memory.

## How it showed

An independent reviewer found it in what remains of [stale proofs of a run](../fixed-bugs/stale-proof-of-a-run.md). Without the restart it is [a known loss](outage-forgotten.md), since nothing is left that knows of the payment.
Any restart used to end that by asking for a round, and since [the fix for restarts](../fixed-bugs/restart-in-an-outage.md) one alone does not. The restarted node may also be a machine that the shard has left, whose disk was copied.
By the same reasoning, a clone that has its machine's memory no longer costs a round by restarting, which bears on [a twin beside an old disk](../fixed-bugs/twin-beside-an-old-disk.md).

## Why no fix exists while a restart in an outage is borne

Shared memory goes back with the machine. So all three voters are in just the state that they would have if the archive had failed at the moment of the snapshot, and one process had then restarted.
Either both runs answer or neither does. We bear the restart, since the loss needs a running machine to be reverted, a second one to go back, and an outage.
To choose otherwise, count a break for every restart in `replica/supersede.rs`, and for a replica's own.

## Review

A second independent reviewer tested the machine that the shard has left, and the clone. Each releases a rival, where the restart used to cost a round. Each does so too if the process does not restart,
so the restart adds no loss to those faults, and we keep it. Those two runs are listed with [the known loss](outage-forgotten.md).
