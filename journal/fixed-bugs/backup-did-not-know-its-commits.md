# A test of salvage took its backup too soon

Subject: Testing

- **Outcome:** Fixed. The test was wrong.
- **Test:** `old_twin_damaged_and_foreign_disks_give_a_right_result_or_a_refusal`
- **Cost:** None.

It failed in a full run of the tests, and then in 1 run of about 30 alone. Two of the payments from before the backup were `maybe_lost` after the restore.

The test destroys the newest disk, so the witnesses' marks lie beyond the backup's log. Salvage then takes only what the backup knows to be committed, and a disk learns that with its shard's next write. The test counted on a restart and an audit to make one.

It now spends each of those coins before the backup, which writes to their shards. Its faults and assertions are the same.
A second reader (a model) found the old test wrong, and this one as strict. It then passed 100 runs of 100.
