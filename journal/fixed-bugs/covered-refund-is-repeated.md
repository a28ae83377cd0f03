# After `restore --cover`, a refund whose coin was covered was made again

Subject: SDKs and the wallet

- **Found by:** an independent tester of the clients and connectors (a model).
- **Outcome:** Fixed, and so is the same mistake in `pay REQUEST`, `resume` and `receive`. [One case remains](cover-forgets-a-reference.md) for a copy that never saw the lost payment.
- **Test:** `a_refund_whose_coin_was_covered_is_not_made_again`, `a_request_whose_coin_was_covered_stays_paid` and `test_a_refund_that_a_cover_may_have_paid_is_not_made_again`.
- **Since:** [`--cover` is gone](../decisions/no-cover.md), with `GetCover` and their tests. `a_covered_ledger_opens_balances_and_guards_its_refunds_through_another_restore` tests the covers that exist.
- **Cost:** One more look-up for each refund and `receive` in a restored ledger. Payments that were never refunded are refused too.

A restore lost a refund that its payee had spent, and covered its coin. `wallet refund` and Python's `refund` paid it again, so the customer had 500 for 250.

All clients took "lost for good" to mean that the payee never had the money. For a covered parent that is false. So the wallet also paid such a request again, `resume` said to pay again, and `receive` took a refunded payment. It also told a shop not to refund a second payment, though the shop had spent the first.

Nodes have each restore's cover in memory, from the archive's epochs, and the new call `GetCover` asks about it. The index passes one question on as `covered-refund`.

The first rule was as follows. It [told of other owners](cover-tells-of-other-owners.md) and [missed some covers](cover-behind-a-lost-payment.md), and the latter entry has the rule that replaced it.

- A folder that knows a lost payment asks by its ID.
- The ledger keeps no reference of a covered parent, so refunds go by what a coin could be. It counts if it belongs to a payer or to the refund's payee, is worth no more than the payment, and does not come from one of the payment's parents. The payment must be older than the restore, or have an ID that the restore may have lost.

So a payer's covered coin that was no refund also stops the refunds and the `receive` of her earlier payments. The shop keeps the money, and can pay back with `wallet pay`.

We did not give clients the covered coins themselves, since a token for one owner would then see those of others.

The tester's script needed a patch, to shorten the wait after the restore and to bear a refusal. It then shows 1,000 for two payments of 250 before the fix, and 500 after.
