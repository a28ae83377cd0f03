# A restart stalls a shard of three replicas while one is down

Subject: Recovery before witnesses

- **Outcome:** Fixed by [witnesses](../../docs/replication.md). A witness that restarts while another is down still stops its trio, as [the fault model](../../docs/guarantees.md#the-fault-model) says.
- **Test:** On real processes, `a_node_that_restarts_while_its_partner_is_down_needs_no_operator` and the scenario `zone-loss`. In [the simulator](../decisions/successors-in-the-simulator.md): `a_shard_goes_on_with_two_witnesses`; attack `zone-and-archive`.

The rest of this entry describes clusters without witnesses, which 064f1c65 was the last to have.

- **Outcome then:** Shown impossible.
- **Test then:** `two_of_three_serve_after_one_has_restarted`, `two_of_three_serve_after_one_process_has_restarted` and `two_of_three_serve_after_a_power_cut`, which are expected to fail.
  `an_old_disk_does_not_rejoin_with_a_reverted_machine_alone` and `a_restart_on_a_reverted_machine_does_not_rejoin_with_another_alone` are the runs that look the same. The model has them in `one_partner.rs`.
- **Cost:** None.
- **What was open:** While one replica of three is down, a second that restarts cannot rejoin, even on a sound disk. The shard waits for the missing node or for `tollgate vouch`. With five replicas the same holds unless three others have stayed up.

## The cause

B restarts, and A is silent. B and C see the same whether B's disk is sound, or is a copy from just before a payment that only A and B had stored. So they must wait in both cases, or serve in both.

## Why every cure adds a double spend

[Marks](../fixed-bugs/shortcut-forgotten.md) now tell those two cases apart, but an answer that is given while the archive is out has no mark. Let the archive fail at time T, and let all three voters store a payment, which is acked.
Then A falls silent, the events in the first column happen, and the archive returns. B, C and every store hold nothing from after T, so they see just what they would in the second column.

| what happens to B and C | what it looks like |
| --- | --- |
| B's disk goes back to T, and C is reverted to T with its memory. | A crashes at T, and B reboots. |
| Both are reverted to T with their memory, and B's process then restarts. | A crashes at T, and B's process restarts. |
| Both disks go back to T. | A power cut at T, after which A stays off. |

A shard that serves in the second column spends the payment's coins again in the first. Today it waits in all six runs. Reading every store does not help, since none has heard of the payment.

So this is a choice, and we prefer the stall. The proof assumes that payments go on in an outage, and that a running machine may be reverted. For the second row, the faults can already spend a coin twice
[if no process restarts](outage-forgotten.md), so there a cure only adds an order of events. Those of the first row [no longer can](../fixed-bugs/fence-without-a-hash.md).

## Attempts that failed

We tried two rules, in the model and as prototypes in `Replica::try_finish_recovery` on bare Raft groups. Under both, a replica that is not in doubt reads the marks, and rejoins with one voter that has itself rejoined and reached its fence.

| who may rejoin so | stalls that ended | the rival was released in |
| --- | --- | --- |
| Any start. This is [the cure of the review](../decisions/held-answers-review.md#the-cure). | One reboot, one restart of a process, and [an empty disk and a restart](empty-disk-and-restart.md) | The first two rows |
| A start whose file in shared memory proves that its disk has every write | One restart of a process | The second row |

In the model, also recording each such start in the archive fails in the first row too.

With marks first, the model finds nothing wrong with the first rule for two old disks and an outage, or for a reverted machine beside an old disk with no outage. Those searches had two terms and up to 14 million states.
The searches with a twin beside an old disk did not finish, nor did those of the second rule.

The second rule is the one to reconsider. It treats a restart as a pause, and the one loss that we know it to add happens today if the restart is left out. We accepted such a loss [for restarts in an outage](restart-beside-a-reverted-machine.md).
