# A wallet's backup pays a request again whose payment an earlier release has covered

- **Found by:** the developer of the wallet (a model).
- **Test:** `a_backup_that_never_saw_a_covered_payment_does_not_pay_its_request_again`, which is expected to fail.
- **Outside the fault model:** A release up to deabbc1e restored the ledger with `--cover`, and covered the payment of a request. A copy of the payer's wallet that never saw that payment is then given the same request. The payer is debited once, the payee has the money twice, and the issuer bears the first payment.

Of a covered payment the ledger keeps the ID and the covered coins, but no payer or reference, and its inputs are unspent again. A request has no date. So the copy sees just what it would see if the request were new.

It can know that the ledger has a cover. But to refuse for that reason, it would have to refuse every request to every key from before the restore, for good. [No restore makes a cover any more,](../decisions/no-cover.md) so no further payment can be exposed. [A folder that saw the payment refuses.](../fixed-bugs/cover-forgets-a-reference.md)
