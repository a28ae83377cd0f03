# A database that was down when `--readers` changed ended the index when it returned

Subject: The index and webhooks

- **Found by:** an independent tester of the clients and connectors (a model).
- **Outcome:** Fixed.
- **Test:** `a_database_that_was_down_when_the_readers_changed_is_divided_when_it_returns`.
- **Cost:** None.

Only the start divided a database among the readers anew, and it passes over one that is down. A process now does that when it first reaches each database.
