# A revoked token still gets some answers

- **Outcome:** Not tried yet.
- **Test:** `test_revoked_token_gets_answers` in `scenes/`, which is expected to fail.
- **Still open:** A node that is cut off gives a revoked token the ledger's details and the nodes' addresses.

An independent tester of the core (a model) revoked a token while one node was cut off. Those calls use `authorize`, which does not look at the lease.
