# A client can delay the import of an issuer that is a policy

- **Outcome:** No fix was built.
- **Test:** `a_client_that_knows_the_policy_cannot_take_an_import_s_turn` in the cluster tests, which is expected to fail.
- **Still open:** A paying client that has seen the issuer's policy, and guesses a set's name, can keep its import waiting.

A reviewer (a model) noted this in [the design](../decisions/issuer-rotation.md#costs). Imports take turns by reserving a key. Holders of different keys of a policy share no secret, so anybody can work that key out. Nothing is minted twice, and a name that cannot be guessed avoids it.

A shard would have to demand the issuer's proof for such a reservation. The imports of 1.0.0 send none, so they would either be shut out or no longer take turns with newer ones.
