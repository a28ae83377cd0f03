# After a power cut during an outage of the archive, nothing is served

Subject: Recovery before witnesses

- **Outcome:** Fixed by [witnesses](../../docs/replication.md). Nodes need no store. Two witnesses that restart together wait for one, as [the fault model](../../docs/guarantees.md#the-fault-model) says.
- **Test:** On real processes, `nodes_that_restart_together_go_on_while_every_store_is_down`. In [the simulator](../decisions/successors-in-the-simulator.md): the attack `restarts-in-outage`.

The rest of this entry describes clusters without witnesses, which 064f1c65 was the last to have.

- **Outcome then:** Shown impossible.
- **Test then:** `a_shard_serves_after_a_power_cut_while_the_archive_is_down`, which is expected to fail. `control_the_archive_comes_back` shows that the wait ends by itself.
- **Cost:** None beyond that of [marks](../fixed-bugs/old-majority.md).
- **What was open:** If a majority of a shard's machines reboot while no store of the archive can be read, the shard serves nothing until [every store](reboot-with-a-store-down.md) is back. It then goes on by itself. No answer is false.

## How it showed

The independent checker cut the power of all nodes while both stores were down. Nothing was served for the 28 s until the archive returned. With one store left, the cluster came back at once, which was [unsafe too](../limits/mark-in-one-store.md).
That breaks two promises together: that a restart of everything recovers, and that payments go on while the archive is down.

## Why serving would be unsafe

Take two runs. In the first, all machines reboot on their own disks. In the second, they go on to ack more payments and record their marks, and then boot on copies of the disks of the first run. In both, the archive is down by then.
The nodes have the same disks, no memory, and the same messages from each other, so they must act alike. If they serve, the second run spends the coins of those later payments again, as [old majorities once did](../fixed-bugs/old-majority.md).

Only something outside the disks and the memory can tell the runs apart, and the archive is the only such thing that Tollgate has. So we keep the wait, since the old bug was a double spend.
