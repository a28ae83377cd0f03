# With `synchronous_commit=off`, a confirmed webhook was lost when PostgreSQL was killed

Subject: The index and webhooks

- **Outcome:** Fixed.
- **Test:** `a_confirmed_webhook_outlasts_a_kill_of_a_server_that_commits_lazily`.
- **Cost:** On such a server, setting a webhook waits for the disk.

## How it showed

An independent tester of what the code assumes of disks and databases (a model) found it. 3 or 4 of 5 webhooks were gone.

## The cause

A durable transaction set SQLite's level of syncing, and left PostgreSQL's to the server.

## The fix

It turns `synchronous_commit` on for itself if that is off. Any other value is the operator's choice about standbys, and stays.
