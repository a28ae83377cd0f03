# After a start from a backup, a restore dropped acks and said that none was missing

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `after_a_start_from_a_backup_the_plan_believes_no_mark_and_the_newest_disks_give_every_ack`.
- **Cost:** After such a restore, every absent ID of that epoch is `maybe_lost`, also one that had been called expired. `archive_mismatch` comes a second later at a cold start.

## How it showed

A developer (a model) looked for a way out of [the stop that follows such a start](../open-bugs/newest-disks-after-a-backup.md). `plan --retire` said `missing none`, and left out 11 of 12 unarchived acks, although all three newest disks were salvaged.

## The cause

The shards that cannot tell that they have gone back go on. Their new marks outrank the true ones, and their new watermarks pass the payments that they have forgotten. The plan took both as proof.
The one shard that had noticed left no trace: on its newest disks it served again.

## The fix

A shard that fails its comparison twice in a row, at the same place, creates `went-back` in the stores before it raises the alarm. Once is not enough, since a deposed leader finds that too.
With that file, salvage [elects among the disks](../decisions/salvage.md) as it does without witnesses, and the cut lies before the earliest payment that only a disk or a follower has.

The holes begin with the epoch. We thought of beginning them at the noticing shard's watermark, but other shards' backups and uploads may be older by any amount.

## What it cannot do

If nothing was archived since the backup, [no shard can notice](../limits/everything-goes-back.md), and the operator must create the file. If both histories have accepted payments in one shard, a restore keeps only one of them, and reports the rest as `maybe_lost`.
