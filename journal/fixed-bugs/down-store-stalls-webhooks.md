# One store that was down held webhooks back

Subject: The index and webhooks

- **Found by:** an independent tester of the clients and connectors (a model).
- **Outcome:** Fixed.
- **Test:** `a_store_that_hangs_holds_up_one_call_at_a_time_and_is_heard_once_it_is_back` and `two_processes_with_one_reader_go_on_sending_while_no_copy_can_be_read`.
- **Cost:** For up to a second after a store is back, calls that run side by side may still go without it.

With one bucket down, a restarted index told 328 of 1,000 shops within a minute. Another database's failure did the same. Two processes that ran the same reader sent 54 of 300 payments.

## The cause

[An owner is merged with its copy before it is sent anything](old-database-sent-before-merging.md). Each merge waited a second for the dead store, and only eight run at once.
Every new session of a reader also put all its databases in doubt. Two processes end each other's sessions all the time, so no merge ever counted.

## The fix

A node remembers which store was late, and only one call at a time waits for that one.
A database is now doubted if it has failed, or if its cursor is behind one that the process has seen there.
