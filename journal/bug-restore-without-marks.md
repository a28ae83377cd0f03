# A cluster that is restored beside an archive without its marks spends coins twice

- **Outcome:** Not reached.
- **Test:** `a_restored_shard_refuses_a_spent_coin_although_the_marks_are_lost_too`, which is expected to fail.
- **Cost:** None.
- **Still open:** If a majority of a shard goes back to old disks and the archive's `marks` folders are lost from every store, nothing starts a replay. A shard that has archived a later payment gives wrong answers until its first upload,
  and then stops for good. Any other goes on serving, and accepts again the coins that payments with other homes have spent.

## The cause

Only [the marks](../docs/replication.md#marks-when-a-majority-may-have-forgotten) make a restored shard refuse, and only overriding that refusal begins [a replay](bug-restore-has-no-way-out.md).
An upload compares the shard with its own stream alone, and runs beside its first answers.

## A fix to try

A leader's first round could also read the end of its stream and its `watermark` file. If either is ahead of its state, it would refuse as it does for a mark that it lacks, and `--accept-loss` would then begin the replay.
That leaves the claims that were made after the last upload.
