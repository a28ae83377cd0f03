# After a restore, a copy of a wallet paid a request whose lost payment could still return

Subject: SDKs and the wallet

- **Found by:** the developer of the wallet (a model). A second reader (a model) named the fix.
- **Outcome:** Fixed. [Receipts are in part.](../fixed-bugs/restore-forgets-a-receipt.md)
- **Test:** `no_copy_pays_a_request_while_a_lost_payment_of_it_can_return`.
- **Cost:** After a restore that may have lost payments, `wallet pay REQUEST` refuses [for as long as `refund` does](refund-repeated-after-a-restore.md). `pay ADDRESS AMOUNT` does not wait.

A restore lost a request's payment, and an earlier one that had spent the anchor of its time. A backup then paid the request from that older anchor. The two payments shared no coin, so the payee could send the lost one again and have both.

Requests now wait, as refunds do, until every lost payment has expired. The wallet must then complete another search, since a lost payment may have returned meanwhile.
