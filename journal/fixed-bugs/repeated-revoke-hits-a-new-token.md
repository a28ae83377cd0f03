# Repeating a failed `revoke` revoked the name's new token

Subject: Tokens and security

- **Outcome:** Fixed.
- **Test:** `a_failed_revocation_keeps_its_name_and_reaches_the_shards_by_itself` in the cluster tests.
- **Cost:** Format 26, and a second entry in the directory. While a shard is down, a token's successor needs another name.

An independent tester of access and limits (a model) had a `revoke` fail while a shard was down, issued the name again, and repeated the command as it had said to. The directory had freed the name at once.

Now the name is freed only by a `revoke` that succeeds. Freeing it once every shard has logged the revocation would not do, since that can happen after the command has failed.

A failed revocation also used to wait for its repeat. The directory's members now bring it to the shards that lack it.
