# `node rebuild` could not use a survivor that was being moved away

Subject: Restores and audits

- **Outcome:** Fixed once the cluster uses format 26. [The move's last entry](rebuild-after-a-stored-removal.md) was fixed later.
- **Test:** `a_survivor_that_was_being_moved_away_undoes_the_move`.
- **Cost:** None.

An independent tester of the witnesses (a model) lost three disks just as moves promoted their learners. The survivor had every entry, and yet the command advised a restore. A rebuild waited for the joint membership to end, and a leader that is leaving ends it only by handing over.

If every other voter is lost, the survivor now removes the newcomer, which gives the group its old voters back. That changes nothing about who may commit. The model's survivor already needs no votes under any membership, and the entry counts only once its mark is chosen, which shows that no removal of the survivor was committed.
