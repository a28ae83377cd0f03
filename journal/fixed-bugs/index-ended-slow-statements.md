# The index took a database that it could not inspect for a dead one

Subject: The index and webhooks

- **Found by:** an independent tester of growth (a model).
- **Outcome:** Fixed.
- **Test:** `a_server_that_cannot_be_inspected_is_not_taken_for_dead`.
- **Cost:** While a server refuses the look, only TCP's limits end a connection to it that has been lost. With several hosts, a frozen one is asked twice, so its statements end after 22 s and not 16.

While a statement waits, a second connection looks for it in `pg_stat_activity`. A login that switches role sees a null state there, which counted as idle. So every statement of over 10 s was ended and tried again, for ever.
A full server, expired credentials and a revoked view had the same effect.

The look now drops the role, and a refusal counts as a sign of life. It goes only to the session's own host, and compares the server's start time, so that a successor's refusal does not vouch for a frozen server.
