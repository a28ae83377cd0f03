# A second lost payment hid a cover, so a request or a refund was paid again

Subject: SDKs and the wallet

- **Found by:** an independent tester of the newest fixes (a model).
- **Outcome:** Fixed, except for a request in [a copy that never saw its payment](cover-forgets-a-reference.md).
- **Test:** `a_payment_whose_money_was_passed_on_to_a_covered_coin_is_not_made_again` and `a_refund_whose_coin_was_covered_is_not_made_again`. `a_new_sale_is_received_although_its_id_is_in_a_hole` shows the regression below.
- **Since:** [`--cover` is gone](../decisions/no-cover.md), with `GetCover` and their tests. `a_covered_ledger_opens_balances_and_guards_its_refunds_through_another_restore` tests the covers that exist.
- **Cost:** After a cover of even one coin, `refund` and `receive` refuse for good every payment that may be older than that restore. For `refund`, that includes a newer one whose ID falls into a hole. If the witnesses were lost too, that is every payment of the next two hours. A folder also refuses to pay a request again whose payment is lost. The money stays spendable, and a plain `wallet pay` settles what is owed. A restore without a cover is not affected.

A customer paid a request, the shop took it with a receipt, and then paid a supplier. The restore kept only the last payment, and covered the receipt's coin. The customer's wallet paid again, and the shop was told not to refund that. A refund whose payee had passed it on was repeated in the same way.

[The first fix](covered-refund-is-repeated.md) looked for a covered coin of the payment itself, or of a refund's payee. But a cover backs the last payment of a lost chain, and the ledger has no record of the others. Any lost payment may be its ancestor, whatever its owners and amounts.

So `GetCover` now says whether a payment may be older than a cover, and the clients refuse if so. `receive` says that it cannot tell whether a second payment is to be refunded.

The same tester found that `history` called a covered payment lost, like one that is still owed. It now says "covered" or "perhaps covered". And `covered-refund` answered 503 for a payment that was not accepted, since the node looked for its record. The node now asks for the status first.

## A regression

At first `receive` had the same rule as `refund`. A tester of this fix (a model) lost the witnesses too, so the holes reached two hours ahead, and all ten new sales were refused for good. That was worse than the bug.
`receive` now goes by the payment's timestamp alone. So it takes a payment that was lost with its covered refund, and then sent again. The shop has that money, and the issuer bears the refund.
