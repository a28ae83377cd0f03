# If the index's machine died amid a `COPY`, no index could use that database

Subject: The index and webhooks

- **Outcome:** Fixed.
- **Test:** `a_process_that_falls_silent_amid_a_write_loses_its_locks`.
- **Cost:** Rows are added with `INSERT`, which is slower than `COPY`. We did not measure by how much.

## How it showed

An independent tester of the index (a model) found it. A new index logged and answered nothing for the 110 s that were watched.

## The cause

Locks were freed by the timeout for idle transactions, and a backend that waits for a `COPY`'s rows is not idle.

## The fix

Rows go as the arrays of one `INSERT`, which the server reads while it is idle. Sessions also set the server's TCP timeouts, for a client that stops reading, and a limit on waits for locks. The TCP timeouts alone would have missed a process that is paused.

The tester's script waited for a `COPY`, which no longer comes. Its patch cuts the link halfway through a large statement instead. Our first patch also took a moment between two statements, which a second reader (a model) found too weak.
