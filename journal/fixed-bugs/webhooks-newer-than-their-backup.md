# A webhook that was newer than the backup of its database was lost with that database

Subject: The index and webhooks

- **Found by:** a reviewer of the manual (a model).
- **Outcome:** Fixed.
- **Test:** `webhooks_outlast_an_old_or_empty_database_without_a_backup`, and `sdk/amid_faults.py` with each SDK.
- **Cost:** A change of a webhook [needs a store](webhooks-beside-a-down-store.md). Each process reads every owner's copy at its start, after a database's failure, and hourly. Indexes that share a token share their webhooks.

## The cause

Webhooks and their secrets are the only state of the index that the feed cannot bring back, and each was in one database.

## The fix

Nodes keep a *locker* for the index's token in every store, through the new call `UseLocker`. The index keeps there one object for each owner, sealed with a key that it derives from that token.
It merges the copy and the database hook by hook: the later change wins, and only a recorded removal removes anything. A hook that comes back is sent its payments as one from a backup is.

The copy does not help if the database is lost together with the index's token, as in a restore of the ledger. So backups are still advised.

An independent tester (a model) read the first version, and found two faults. A rate-limited token could fill the stores, and a row from an old dump replaced its newer copy. `only_a_token_without_a_rate_limit_has_a_locker` and `a_copy_wins_over_a_row_from_an_older_dump` cover those. Rows without a time got [a better rule](copies-undid-edits-of-hooks.md) later.

## What lost

- **A copy in the index's other databases.** The default index has one disk.
- **The index writes to the archive itself.** A server that faces merchants could then replace the ledger's files.
- **The directory.** Every node holds all of it, and merchants would decide its size.
- **Refusing a change until every store has it.** Nobody could then set a webhook while one is down.

[The log of webhooks](../decisions/log-of-webhooks.md) has since replaced the copies and their merge.
