# A till refused a coin that another till's receipt had spent

Subject: SDKs and the wallet

- **Found by:** an independent tester of the clients and connectors (a model).
- **Outcome:** Fixed. Release 1.0.0 did not have it.
- **Test:** `a_coin_that_another_tills_receipt_has_spent_is_received`.
- **Cost:** The wallet's file has a line more for each unspent coin that a receipt made. `receive` without `--invoice` searches the feed before it calls a coin spent.

A receipt spends the wallet's oldest coin as [an anchor](../decisions/once-in-the-wallet.md), which may be a payment that nobody has received yet. A second till then found that coin spent, and refused it for good.

A receipt pays each input to an output of the same amount, so the trail now follows a coin through receipts. The coin counts as unspent until another kind of payment spends it, or its own invoice has a receipt.
Remembering every anchor for good would be simpler, but a backup would then receive coins that the shop spent long ago.
