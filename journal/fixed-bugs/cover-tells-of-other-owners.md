# One owner's token could search the covered coins of others

Subject: Tokens and security

- **Found by:** a second reader of the fix for [covered refunds](covered-refund-is-repeated.md) (a model). That fix caused it, and no release had it.
- **Outcome:** Fixed.
- **Test:** `a_shops_token_cannot_tell_which_stranger_has_a_covered_coin` and `a_covered_coin_is_confirmed_only_if_it_is_stated_in_full`.
- **Since:** [`--cover` is gone](../decisions/no-cover.md), with `GetCover` and their tests. `a_covered_ledger_opens_balances_and_guards_its_refunds_through_another_restore` tests the covers that exist.
- **Cost:** That of [the wider rule](cover-behind-a-lost-payment.md). `resume` makes one look-up for each payee of a payment that may be covered.

`GetCover` compared the covered coins with any owners and any limit that the caller named, and the index passed such questions on with its own token. With a shop's token, `covered-refund` said "no" for 249 and "yes" for 250, which was the amount of a stranger's coin. The call also said whom a lost payment had paid.

The question about refunds now names no owner and no amount, and its answer depends only on the payment's age. A covered coin is confirmed only to a caller who states its payment, owner and amount, as `GetCoin` does for an unspent one.

We first built a rule that left out of the comparison whatever the token may not see. It passed its test, but still told a shop whether its customer had a covered coin. We dropped it when comparing owners proved [to be unsound](cover-behind-a-lost-payment.md).
