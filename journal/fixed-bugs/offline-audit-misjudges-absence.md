# `audit --offline` missed an absent sealed file, and failed amid a split

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `an_offline_audit_finds_a_sealed_file_that_is_damaged_or_absent_in_one_store`. The wait for a split has no test of its own.
- **Cost:** The audit holds the names of an epoch's sealed files, and takes 20 s longer to report a lost split.

## How it showed

An independent tester of the operator's tools (a model) removed one sealed file from the only store. The audit passed, and 13 of 40 acks were `archive_unavailable` after a restore. Beside a slow store, it failed on a sound archive.

## The cause

It read only the sealed files that were listed. And a new shard writes once any store has its split, so a slow one may get the new stream first.

## The fix

It checks that the sealed files of every epoch leave no gap, and reports a split as missing only if it stays so. A restore [fills such a gap of its epoch from the streams](restore-relies-on-zeroed-files.md).
