# `node rebuild` cannot use a survivor that was being moved away

- **Outcome:** Not tried yet.
- **Test:** `test_rebuild_amid_a_move` in `scenes/`, which is expected to fail.
- **Still open:** It fails and advises a restore, though the survivor has every entry.

An independent tester of the witnesses (a model) lost three disks just as moves promoted their learners. The rebuild waits for the joint membership to end, and a leader that is leaving ends it only by handing over.
