# A dump, a listing in no order or a new epoch could lose a webhook or its payments

Subject: The index and webhooks

- **Found by:** a reviewer of the known wrong answers (a model).
- **Outcome:** Fixed by [the log of webhooks](../decisions/log-of-webhooks.md).
- **Test:** `of_a_database_and_a_dump_the_later_stands`, `a_large_locker_is_listed_whole`, `a_start_holds_only_in_its_own_epoch_whenever_the_database_learns_of_the_hook`, `a_process_that_was_paused_sends_nothing_from_a_database_that_was_put_back_meanwhile` and `the_secret_that_a_late_request_has_replaced_outlasts_the_database`.
- **Cost:** All processes of an index stop for its upgrade, and for loading a dump.

| fault | cause |
| --- | --- |
| A dump lost a webhook that was removed and set again within seconds. | Its row had no time of change. |
| An empty database got back only some webhooks. | A page of the locker was the first 1,000 names that the store gave. |
| After a start from a backup and a restore, a webhook missed payments of a new epoch whose clocks were behind. | Its start was only a time, and was not lowered when the cut was unknown. |
| A paused process could send from a database that was put back meanwhile. | It trusted an owner's rows until a reader saw the database fail. |
| After the loss of a database, a shop could not verify deliveries if a late request had replaced its secret. | The copies lacked the rival secrets. |
