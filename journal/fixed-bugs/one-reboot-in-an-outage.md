# After one voter's reboot while every store is down, a shard answers nothing

Subject: Recovery before witnesses

- **Outcome:** Fixed by [witnesses](../../docs/replication.md). A replica's start does not touch the archive.
- **Test:** On real processes, the scenario `store-and-node`. In [the simulator](../decisions/successors-in-the-simulator.md): the attack `reboots-in-outage`.

The rest of this entry describes clusters without witnesses, which 064f1c65 was the last to have.

- **Outcome then:** Shown impossible.
- **Test then:** `a_shard_goes_on_after_a_follower_has_rebooted_in_an_outage`, which is expected to fail. `a_twin_beside_an_old_disk_loses_no_answer` is the run that looks the same.
- **Cost:** None beyond that of [the round after a new start](../fixed-bugs/twin-beside-an-old-disk.md).
- **What was open:** If a voter's machine reboots, its container is replaced or its disk is restored while every store of the archive is down, the shard takes no payment until one store is back, even with every voter up. No answer is false.

## Why answering would be unsafe

Take two runs in which the archive fails at time T. In the first, B reboots. In the second, B hangs, and a clone of its machine boots from a copy of its disk. The new process has the same disk and no memory in both, and A and C get the same messages.
So if the three ack a payment in the first run, they do in the second.

Now let A go back to T, C fall silent, B wake, and the archive return. A, B and the archive hold nothing from after T. To them this is a crash of C and a restart of A on a sound disk, in which a vouch for A must bring the shard back.
It then spends the payment's coins again. Only a mark could have told them, so the shard waits for one.

A process that restarts on a machine which has stayed up can prove that it has no such predecessor, and [no longer waits](../fixed-bugs/restart-in-an-outage.md) if the other voters stay up. [A reboot of a majority](reboot-in-an-outage.md) waits for a reason of its own.

## Review

An independent reviewer read the proof, and found it sound, given that a vouch must bring a shard back and that a twin beside an old disk must lose nothing. The renamed test has the same steps as before.
