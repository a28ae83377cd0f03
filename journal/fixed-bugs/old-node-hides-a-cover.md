# One node of 1.0.0 made the wallet repeat a covered refund

Subject: SDKs and the wallet

- **Found by:** an independent tester of the newest fixes (a model).
- **Outcome:** Fixed.
- **Test:** `a_node_that_lacks_the_call_does_not_rule_out_a_cover`.
- **Since:** [`--cover` is gone](../decisions/no-cover.md), with `GetCover` and their tests. `a_covered_ledger_opens_balances_and_guards_its_refunds_through_another_restore` tests the covers that exist.
- **Cost:** In a restored ledger, a new wallet's `refund` and `receive` need an upgraded node among its endpoints. So does settling a lost payment.

Amid a rolling upgrade, `wallet refund` repeated a covered refund whenever it asked the old node. The client took `UNIMPLEMENTED` from `GetCover` to mean "no cover". It now tries its other endpoints, and fails if none can answer.
