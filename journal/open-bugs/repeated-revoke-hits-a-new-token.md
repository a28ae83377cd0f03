# Repeating a failed `revoke` revokes the name's new token

- **Outcome:** Not tried yet.
- **Test:** `test_repeated_revoke_hits_a_new_token` in `scenes/`, which is expected to fail.
- **Still open:** If the name is issued again between a failed `revoke` and its repeat, the repeat revokes the new token.

An independent tester of access and limits (a model) had a `revoke` fail while a shard was down. The directory frees the name before every shard has logged the revocation.
