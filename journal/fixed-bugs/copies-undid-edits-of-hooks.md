# A merge undid a loaded dump or a removal by 1.0.0, and an old disk of 1.0.0 undid a new secret

Subject: The index and webhooks

- **Found by:** an independent tester of the clients and connectors (a model).
- **Outcome:** Fixed.
- **Test:** `of_a_database_and_a_dump_the_later_stands` and `an_old_disk_of_release_1_0_0_brings_back_no_replaced_secret`.
- **Cost:** `DELETE FROM hooks` now removes for good those webhooks that have not been set since the index got its token, unless a dump brings them back.

## The cause

Dumps and 1.0.0 record no times. Such a row counted as older than any copy with a time, even one that had just been taken from the same old database. It counted as newer than a copy without a time. A row that had been deleted counted as never having been there.

## The fix

A row that differs from the database's own record of it, or has gone, was edited after that record. So the edit counts as the next change. A disk of 1.0.0 has no records, and yields to the copies, while its secret signs beside theirs.

An edit still yields to a copy that was written by the request which made the change, since [an old dump must not undo that](webhooks-newer-than-their-backup.md). A removal by 1.0.0 looks just like the first step of loading a dump. So an upgrade must not send requests to a process of 1.0.0 once a new one has served some.

[The log of webhooks](../decisions/log-of-webhooks.md) has since replaced the copies and their merge.
