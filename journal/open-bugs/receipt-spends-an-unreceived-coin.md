# A till refuses a coin that another till's receipt has spent

- **Found by:** an independent tester of the clients and connectors (a model).
- **Outcome:** Not tried yet. Release 1.0.0 received the coin.
- **Test:** `a_coin_that_another_tills_receipt_has_spent_is_received`, which is expected to fail.
- **Still open:** `receive` without `--invoice` calls a coin spent if another copy has used it as [an anchor](../decisions/once-in-the-wallet.md) before this folder saw it. The shop keeps the money.

The trail could remember the coins that receipts spent as anchors. Those could then be received, unless they paid the receipt's own invoice.
