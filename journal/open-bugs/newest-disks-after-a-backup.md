# Putting the newest disks back stops the sound shards

- **Outcome:** Not tried yet.
- **Test:** `test_newest_disks_after_a_backup` in `scenes/`, which is expected to fail.
- **Still open:** After a whole cluster was started from a backup by mistake, the runbook's remedy leaves most shards refusing.

An independent tester of the operator's tools (a model) followed the runbook. By reading, the mistaken start marks new terms and rosters and copies them to the archive, from which the witnesses later take them.
