# After a restore that loses the index's database, its webhooks are gone until the operator copies them

- **Found by:** the manual admitted it, and an independent tester (a model) showed it.
- **Outcome:** Partly fixed. They can be recovered without a dump, but not without the operator.
- **Test:** The first half of `webhooks_outlast_a_restore_that_loses_their_database`, which is expected to fail. Its second half tests the copy, as does `the_log_of_a_revoked_token_is_copied_whole_or_revives_nothing`.
- **Still open:** An index with a new token and an empty database lists no webhooks, and does not say that an earlier token had some.

The log of webhooks is named and encrypted by the index's token, and a restore replaces all tokens. The log has the webhooks' secrets, and others read the archive. A restored cluster may know nothing but the archive, so some secret must come from the operator, and the old token is the only one that existing logs have.

## What we tried

f7d2a19b added `index --former-token-file`. A node gave that token's log for reading, and the index copied it into its own. Another independent tester (a model) showed two faults on real processes, so we undid it.

- **It failed on every cluster that checks tokens.** The node authenticated the former token in place of the caller's, and after a restore that is invalid. The import came before every read of the log, so no webhook was then listed, set, removed or sent. Our test passed because its cluster asked for no tokens.
- **It could undo a confirmed removal.** A `DELETE` got 404, which the SDKs take for success, while the former log had been read from only some stores. The import was repeated a minute later, and brought the webhook back.

## What we built then

`index --copy-webhooks-of FILE` copies the old log into the new token's, and stops. It reads the stores itself, so no node has to honour an ended token, and its test runs on a cluster that checks tokens.
It writes nothing until every store has given its whole log. It appends the removals first, and goes on only while every store takes them. A running index is unchanged, and merely finds more records.

We chose that over the same flag with a node that takes only the locker's name from the former token. That would have let a revoked token read secrets through the cluster.
As with a dump, a `DELETE` that got 404 before the copy leaves no record, so the manual has the copy made before the index starts.

## What is left to try

A refusal. An index with an empty database and an empty log could wait if the archive has another log from an earlier epoch. But that may be a second index's, so it would need a listing of the logs, and a flag to go on without.
