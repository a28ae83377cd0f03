# A webhook that is newer than the backup of its database is lost with that database

- **Outcome:** Open. [Putting a backup back](../fixed-bugs/backup-of-hooks.md) is fixed.
- **Test:** `a_webhook_outlasts_the_loss_of_its_database_without_a_backup`, which is expected to fail.
- **Cost:** None.
- **Still open:** A webhook and its secret are stored only in one database of the index. If that comes back old or empty, those that were set since its backup are gone, and their owners are not told.

## Why it stays

The default index has one disk, so a copy in its other databases would be lost too. A fix must keep each webhook, sealed, in the cluster or the archive. The first needs a new format, and the second gives a server that faces merchants the right to write to the archive. Neither has been tried.
A PostgreSQL server with a synchronous standby has no such gap.
