# Putting the newest disks back stops the sound shards

- **Outcome:** Tried, and failed. [The reasons](../decisions/stream-as-second-line.md#putting-the-newest-disks-back) also cover two kinds of restore.
- **Test:** `the_newest_disks_serve_after_a_start_from_a_backup`, which is expected to fail.
- **Still open:** After a whole cluster was started from a backup by mistake, its newest disks leave most shards refusing. It takes a restore, which [keeps their acks](../fixed-bugs/plan-believes-a-backup.md).

An independent tester of the operator's tools (a model) followed the runbook. By reading, the mistaken start marks new terms and rosters and copies them to the archive, from which the witnesses later take them.
