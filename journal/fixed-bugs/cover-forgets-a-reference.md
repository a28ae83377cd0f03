# After `restore --cover`, a wallet could repeat a covered payment

Subject: SDKs and the wallet

- **Found by:** the developer of the wallet (a model), while fixing [covered refunds](covered-refund-is-repeated.md).
- **Outcome:** [No restore makes a cover any more.](../decisions/no-cover.md) In a ledger that has one, a copy that never saw a covered payment [can still pay its request again](../limits/backup-and-an-old-cover.md). The payer is debited once, and the issuer bears the first payment.
- **Test:** `a_request_whose_lost_payment_may_be_covered_is_not_paid_again`.

Of a covered parent the ledger keeps the ID and the covered coins, but no payer or reference. A request has no date either, so such a copy cannot tell it from a new one.

When covers were removed, the folder that had made the payment at first lost its guard too. A tester (a model) showed that on a ledger of deabbc1e. It now doubts each of its lost payments that expired by `covered_until_us`.
