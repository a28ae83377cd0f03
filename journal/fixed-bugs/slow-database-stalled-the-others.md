# A silent database stalled the owners of the others

Subject: The index and webhooks

- **Found by:** independent testers of the clients and connectors (models).
- **Outcome:** Fixed.
- **Test:** `a_database_that_falls_silent_is_set_apart_before_its_time_is_up`, `a_database_that_blocks_its_task_holds_up_no_other` and `the_index_starts_beside_a_database_whose_tables_are_locked`.
- **Cost:** A database that lags by a second gets a reader of the feed of its own, until it has caught up.

| how it showed | the cause | the fix |
| --- | --- | --- |
| A silent PostgreSQL server stalled all owners for 10 s. | A reader waited that long for every write. | Once one database has taken a write, the next gets a second, and more for a large write. |
| A hung disk under one SQLite file stopped them for as long as it hung. | All writes shared a task, which SQLite blocked, so no timer fired. | Each has its own task. |
| Every wait for an invoice failed while any database was down. | The SDKs asked `/v1/index` for the ledger's ID, and that needs all databases. | They add `any_database=true`. |
