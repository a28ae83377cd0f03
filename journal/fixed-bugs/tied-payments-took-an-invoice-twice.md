# Two tills took one invoice, if its two payments had one timestamp

Subject: SDKs and the wallet

- **Found by:** an independent tester of the clients and connectors (a model).
- **Outcome:** Fixed.
- **Test:** `copies_agree_on_the_head_in_whichever_order_the_payments_of_one_timestamp_come`.
- **Cost:** None of its own.

Both printed `received` for 11 of 400 such invoices. Copies counted the payments of one timestamp in the order of their arrival, and so disagreed on the invoice's first coin.
Receipts now [spend the head](wallet-stopped-by-an-outage.md), which does not depend on that order.
