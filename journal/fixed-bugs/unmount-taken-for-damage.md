# The routine checks took an unmounted store for a damaged file

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `an_unmount_in_a_pass_is_no_damage_and_has_no_file_skipped`.
- **Cost:** None.

An independent tester of the operator's tools (a model) took the stores away for 15 s. `archive_damaged` then said for over 100 s that `archive.json` must be restored from a backup. The tester suspected the shards' walk, but its script for that showed nothing.

An unmounted directory fails as "`archive.json` is not there", which is no transient error, since an upload must raise its alarm at once. The scrub and the comparisons took every such error for a fault of the file that they had asked for.
The scrub of an ended epoch kept up to 16 of them, and cleared one at each step. So it takes an earlier restore to show. In the present epoch it was worse and silent: files that came up during the outage counted as read for that pass.

`Error::is_outage` now says whether an error concerns the whole store, and every routine check asks that.
