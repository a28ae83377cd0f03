# A revoked token can pay at a node that reaches nobody who knows of the revocation

Subject: Tokens and security

- **Outcome:** Fixed, by [a lease from any shard](../decisions/lease-from-any-shard.md).
- **Test:** `revoked_tokens`, in the cluster tests.
- **Cost:** `revoke` takes 5 s, and fails while a shard is down. A node that reaches no shard serves no token.

## How it showed

In the test, a shard's three nodes are down during a revocation. They start again after the directory's nodes have stopped and the archive has lost [its record of it](../fixed-bugs/old-voter-confirms-revoked-token.md), and accept a payment with the revoked token.

## The cause

Those nodes hold and hear exactly what they would if nothing had been revoked, so they must act alike in both cases. Either they take the payment, or the loss of two of the directory's nodes stops every shard.
Waiting for every node to hear of a revocation would only make it impossible to revoke while one is down. We keep the payments going, since no token can spend a coin.
[The rest of the bug](../fixed-bugs/revoked-admin.md) is fixed.

With witnesses, [each shard now logs the revocation](../decisions/revocations-in-shards.md). The argument above assumed that `revoke` must succeed while a whole shard is down.

## Changed tests

Both tests named `nodes_that_all_missed_a_revocation_...` now have a validator that misses the revocation too. A restarted shard must now check its log against the archive, which three nodes of six cannot confirm.
So the payment timed out whatever its token was, and the bug did not show. With four of seven it does. The assertion is the same.

Both now run only without witnesses, since they begin with a `revoke` that succeeds while a shard is down. Their successor with witnesses is
`nodes_that_know_nothing_of_a_revocation_take_no_payment_with_that_token`.

## Review

An independent reviewer read the argument, and agrees with it, given that payments must go on without the directory and that a token can be revoked while a node is down.
It is a choice between two promises, and does not show that no system could refuse the token.

A second reviewer found the two changed tests as strict as before. The one that passes accepts any error, even a timeout. The other shows that the same cluster takes the payment when the archive does not tell, so the error is due to the revocation.
