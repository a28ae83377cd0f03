# After a power cut, loss in the last 250 ms of a log went unseen, and a vouch in good faith spent a coin twice

Subject: Disks and memory

- **Outcome:** Fixed.
- **Test:** `after_a_power_cut_no_damage_to_the_log_loses_an_acknowledged_write_unreported`, `a_write_is_acknowledged_only_once_a_second_file_has_synced_it`, and the cluster tests
  `writes_that_vanish_after_a_power_cut_are_put_back_or_missed` and `a_write_that_is_torn_by_a_power_cut_costs_nothing`.
- **Cost:** Storage format 13. Each write of up to 1 MiB goes to the disk twice, with two syncs at the same time. A larger one takes two syncs in a row.
  On one busy machine, a write of 8 kB took 0.84 ms with one sync, 2.7 ms with two in a row, and 0.81 ms with two at once. With every sync delayed by 50 ms, a payment took 65 ms before and 71 ms after.
  Without that delay it took 4.5 and 9 ms, under a load from other work that varied too much for the difference to be trusted.

## How it showed

An independent reviewer cut the power just after a payment was accepted, and zeroed its writes on one disk. That node noticed nothing and took a vouch, and the coin was spent again.

## The cause

The number of the last synced write reached the disk only every 250 ms.

## The fix

Each write is also copied to one of two small files, which is synced at the same time as the log, and is acknowledged once both are done. A start puts the newest whole copy back into the log, and demands
that the log reach it. A write that is torn in both places was never acknowledged, so a torn write no longer puts a disk in doubt, and the ID of the page cache is gone.

If the last write is damaged in the log *and* in its copy, after a power cut that also took the unsynced record, the disk is one write old without knowing it. That takes two separate damages.

## Attempts that failed

We turned two simpler designs down. Syncing the number after the log is as exact, but doubles the time of every write, and so halves the slowness of a disk at which claims still end within 10 s. Syncing the number beside
the log is as quick, but a power cut can let the number through without the write, so the doubt would have stayed.

## Changed tests

- `after_a_power_cut_a_flip_is_damage_if_a_write_follows_and_is_never_silent` accepted the loss of the last write with a doubt. Its successor, the first test above, accepts no loss.
- `a_torn_write_counts_as_one_doubt_for_good` and the cluster test `a_node_with_a_torn_write_takes_no_vouch_until_it_has_caught_up` are now both `a_write_that_is_torn_by_a_power_cut_costs_nothing`. Every test in
  `log_end.rs` now demands that there is no doubt. The refusal of a vouch is still tested, on an old disk and on a dropped replica.
- `a_torn_write_is_dropped_whole` sets the copies back as well as `synced`, since a write with a whole copy is put back.

## Two earlier fixes that had no test

`a_purge_syncs_each_record_before_it_writes_the_next` covers the syncing of the log's rewrites. `a_start_reads_the_end_of_the_log_from_the_disk_and_not_from_the_page_cache` covers dropping the page cache.
It checks nothing on a file system that has no disk below it.

## Review

An independent reviewer went through each order of the two syncs and a power cut, writes that are too large for a copy, new files, purges, and stale or missing copies. This was by reading, and they found no way to lose an acknowledged write.

Damage to the last write in both places cannot be told from a write that is torn in both. It leaves a disk that is one write old, as a disk that ignores syncs would. That loses a payment only if the disk is vouched for, or
the other holder forgets too, and the marks do not show it, so it is a case of [the last second](last-second.md). The old doubt caught it only if some bytes of the write were left.

The changed tests are as strict, or stricter. `writes_that_vanish_after_a_power_cut_are_put_back_or_missed` allows two outcomes, and demands in both that the coins stay spent.
With the copies ignored, its [present form](shared-files-cost-every-replica.md#changed-tests) was seen to fail by spending a coin twice.
