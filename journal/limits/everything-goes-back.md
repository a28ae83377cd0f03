# Nothing notices if the archive goes back in time together with the disks

- **Outcome:** Shown impossible only if every node goes back.
- **Test:** `a_restore_of_every_disk_is_noticed`, in the simulator, which is expected to fail.
- **Cost:** None.
- **Outside the fault model:** The replicas of a shard, two of its witnesses and the archive all go back to one moment, or to within the last second if the archive does not. Coins can then be spent again.

## Why no fix is possible

Take the moment of the backup, and compare two histories.

1. The power fails at that moment, and everything starts again.
2. The cluster goes on, and accepts a payment. Then every node and the archive are put back to that moment, and every machine reboots.

Every byte that any node can read is the same in both, and clocks may be wrong. So the cluster acts alike in both. It must serve in the first, and therefore serves in the second. Only a client's
receipt knows better. A further witness outside the cluster would move the problem to a restore that includes that witness.

## Review

An independent reviewer found that the proof needs every node to go back, and every machine to reboot, and it now says so. A node that stays current could in principle notice that one shard and the archive have gone back, but none checks that.

## Left to try

A node that has run on [exposes a witness that is reverted with its memory](../fixed-bugs/reverted-witness-goes-unnoticed.md). We worked out how to extend that to old disks, and did not build it.
Each reply would name the disk's last write, and a start that began before a node's last reply would know that its disk is old. The difficulty is what that witness should then do.

- If it counts as emptied, two cases that are served today need an operator: one old disk while all three witnesses restart, and two witnesses that are reverted beside sound replicas.
- It could count for less only beside a second old disk, and then call for a muster. That changes what a quorum is, so the model must come first.

Either would cover only a trio whose disks went back by under a second, or together with the archive, while some node kept running.
