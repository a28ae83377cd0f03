# A SQLite backup that was put back gave old balances as current

Subject: The index and webhooks

- **Outcome:** Fixed.
- **Test:** `a_stopped_file_is_whole_and_a_killed_ones_log_is_never_laid_over_a_backup`.
- **Cost:** Each commit writes one more page. A start reads the headers of the log's frames.

## How it showed

An independent tester of faults that other systems have reported (a model) found it. The index was stopped with SIGTERM, and a backup was copied over its file. It then answered `wait_for=now` with the backup's balances, for 20 of 20 owners.

## The cause

Every stop left SQLite's log, and SQLite lays any log over any file. The log held only the pages of the cursors, which moved the old data to the present.

## The fix

SIGTERM now empties the log into the file. That does nothing for a kill, so each commit also raises a count in the file's header, and the log's copies of that page say which states the file may be in. The index refuses any other, and names the files to delete.
It does not delete them itself, since the log may hold the only copy of a webhook.

We first meant to note in each commit which count the file had then. But a checkpoint writes the header before it syncs, so a power cut could have made a sound pair look foreign. A log that 1.0.0 left has no counts, and is not judged.

A tester of the fixes (a model) found that SIGTERM amid a checkpoint exited 0 and left the file malformed without its log. SQLite reports a busy checkpoint in a row, which we ignored. The index now tries until the log is empty, and fails after a minute. The test is `closing_goes_on_until_a_busy_log_is_empty`.
