# After `restore --cover`, a refund whose coin was covered can be made again

- **Found by:** an independent tester of the clients and connectors (a model).
- **Outcome:** Not tried yet.
- **Test:** `a_refund_whose_coin_was_covered_is_not_made_again`, which is expected to fail.
- **Still open:** If a restore loses a refund that its payee has spent, and covers its coin, `wallet refund` and Python's `refund` pay it again. The customer then has it twice, and the issuer bears the first.

Both count only the refunds that the ledger has. Of a covered parent the ledger keeps the ID and the covered coins, but no inputs or reference. Nodes could tell a client that a payee has covered coins, and `refund` could then refuse. A folder that made the refund could recognise its ID.
