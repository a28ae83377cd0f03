# The wallet's refund did not depend on its receipt

Subject: SDKs and the wallet

- **Found by:** an independent tester (a model). The case of a restore was a lead of the developer of [the receipt's rule](refund-from-an-invoice-key.md).
- **Outcome:** Fixed in the wallet. [Some cases stay open](../open-bugs/refund-without-its-receipt.md).
- **Test:** `a_refused_refund_takes_over_a_sale_that_an_old_wallet_has_refunded` and `a_refund_spends_the_coin_that_its_receipt_has_moved`, in `wallet::invoice_keys`. The second checks the refund's inputs, and runs no restore.
- **Cost:** A refused refund may send a receipt, and a refund has one more input. It was not timed.

## How it showed

The wallet of 1.2.0 refunded a sale, and left its coin at the invoice's key. The new wallet said that nothing was left, and an SDK then refunded the sale again from that key.
A restore left the same state, when it lost the shard of the receipt and kept that of the refund. Each time, 200 of a sale of 100 were refunded.

## The cause

The wallet refused the amount before it moved the coin. And it paid a refund from its oldest coin, so nothing in the ledger tied the refund to the receipt.

## The fix

`refund` moves the coin of a sale that has any refund, before it looks at the amount. A refund also spends the moved coin, if the wallet still has it. A restore keeps no child of a lost payment, so it then loses both.
Waiting until the receipt is archived would cover a coin that is spent already, but it puts a store on the path of a refund.
