# Restarts of the nodes hid a worker that had never read the archive back

Subject: Restores and audits

- **Outcome:** Fixed for a missing report. A folder whose note is deleted still counts as read when its worker starts.
- **Test:** `the_reports_together_are_as_old_as_a_worker_that_is_absent_or_has_had_another_part`.
- **Cost:** In an old ledger, `archive_behind` shows at once while a worker has no report, as after a change of `--workers`, until it has made one.

An independent tester (a model) ran only one worker of two, and restarted the nodes more often than `archive_read_back_s`. No alarm came.

A node took a worker with no report to have read everything when the node itself started. It now takes the ledger's founding, the only time for which that is true.

Doing the same for a folder with no note would raise the alarm at every split, since a new stream's folder has none.
