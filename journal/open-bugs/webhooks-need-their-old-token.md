# After a restore that loses the index's database, only a dump brings its webhooks back

- **Found by:** the manual admitted it, and an independent tester (a model) showed it.
- **Outcome:** Tried, and undone.
- **Test:** `webhooks_outlast_a_restore_that_loses_their_database`, which is expected to fail.
- **Still open:** An index with a new token and an empty database lists no webhooks, and does not say that an earlier token had some.

The log of webhooks is named and encrypted by the index's token, and a restore replaces all tokens. The log has the webhooks' secrets, and others read the archive. A restored cluster may know nothing but the archive, so some secret must come from the operator, and the old token is the only one that existing logs have.

## What we tried

f7d2a19b added `index --former-token-file`. A node gave that token's log for reading, and the index copied it into its own. Another independent tester (a model) showed two faults on real processes, so we undid it.

- **It failed on every cluster that checks tokens.** The node authenticated the former token in place of the caller's, and after a restore that is invalid. The import came before every read of the log, so no webhook was then listed, set, removed or sent. Our test passed because its cluster asked for no tokens.
- **It could undo a confirmed removal.** A `DELETE` got 404, which the SDKs take for success, while the former log had been read from only some stores. The import was repeated a minute later, and brought the webhook back.

## What is left to try

The same flag, if the node authenticates the caller and takes only the locker's name from the former token, and if no removal is confirmed until all stores have given the former log. Its test needs a cluster with tokens.

Or a refusal. An index with an empty database and an empty log could wait if the archive has another log from an earlier epoch. But that may be a second index's, so it would need a listing of the logs, and a flag to go on without.
