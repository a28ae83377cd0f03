# After a restore that loses the index's database, webhooks come back only with the old token

- **Found by:** the manual admitted it, and an independent tester (a model) showed it.
- **Outcome:** Fixed in part. `--former-token-file` brings them back from the archive, where only a dump did before.
- **Test:** `webhooks_outlast_a_restore_that_loses_their_database`, whose part without the flag is expected to fail.
- **Still open:** An index with a new token and an empty database lists no webhooks, and does not say that an earlier token had some.

The log of webhooks is named and encrypted by the index's token, and a restore replaces all tokens. With the flag, a node gives the former token's log for reading. Each process gives its records to the databases before it answers about webhooks or sends any, and they are then appended to the new log. That costs one read of the old log for each database at each start, for as long as the flag is given.

The log has the webhooks' secrets, and others read the archive. A restored cluster may know nothing but the archive, so some secret must come from the operator, and the old token is the only one that existing logs have.

What is left to try is a refusal. An index with an empty database and an empty log could wait if the archive has another log from an earlier epoch. But that may be a second index's, so it would need a listing of the logs, and a flag to go on without.
