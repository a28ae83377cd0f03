# After `restore --cover`, a copy that never saw a covered payment can repeat it

- **Found by:** the developer of the wallet (a model), while fixing [covered refunds](../fixed-bugs/covered-refund-is-repeated.md).
- **Outcome:** Fixed for a folder that made the payment or saw it in the feed, and for all refunds. For the rest we found only rules that refuse far too much.
- **Test:** `no_backup_pays_a_request_whose_coin_was_covered`, which is expected to fail.
- **Still open:** If a restore covers the coin of a lost payment, a copy of the wallet that never saw it can pay its request again. The payer is debited once, and the issuer bears the first payment.

Of a covered parent the ledger keeps the ID and the covered coins, but no payer or reference. So the ledger and the backup look the same whether this key paid this request, or a stranger paid another of the same amount.

A copy could refuse whenever the payee has a covered coin of that amount. A request has no date, so nobody could then ever pay that shop that price by a request.

The shop's `receive` refuses the second payment of an invoice that it has taken.
