# A client could delay the import of an issuer that is a policy

Subject: Assets, issuers and imports

- **Outcome:** Fixed. Only a token with no rate limit may reserve a key.
- **Test:** `a_client_that_knows_the_policy_cannot_take_an_import_s_turn` in the cluster tests.

A reviewer (a model) noted this in [the design](../decisions/issuer-rotation.md#costs). Imports take turns by reserving a key. Holders of different keys of a policy share no secret, so anybody could work that key out, and keep the import waiting. Nothing was minted twice.

| option | why not |
| --- | --- |
| A shard demands the issuer's proof. | It needs a format, and the imports of earlier releases send none. |
| Tokens with a limit get keys of their own. | Two holders would both be told that they have one lock: an earlier import with such a token beside one without, or any two clients during a rolling upgrade. |

A refusal can give no wrong answer, and the manual already asked imports for a token without a limit. The keys are the same as before, so imports of earlier releases still take turns with newer ones.
A token without a limit can still take a turn. It can also fill the ledger, so it goes only to the operator's own programs.

The test had used a cluster without tokens, where everybody is an admin. It now uses a secure one, and also waits for the import to succeed.
