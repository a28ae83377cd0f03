# `restore owed` repaid a payee who had been paid anew

Subject: Restores and audits

- **Found by:** an independent tester (a model). The manual had warned of it.
- **Outcome:** Fixed.
- **Test:** `no_coin_pays_twice_and_the_list_repays_only_what_is_gone`, `only_a_gain_in_the_same_asset_may_be_a_repayment`.
- **Cost:** The command reads the feed since the restore, and needs the scope `feed`. That was not timed on a large ledger. A busy payee's loss now moves to `unsure`, and so needs its records.

## How it showed

A restore lost Alice's payment to Bob, and dropped his to Carol. Both paid anew. The issuer imported the list, and Carol had 500 for a debt of 250.
Another tester could not run the command on a machine that mounted only one of two stores.

## The cause

The list asked only whether the very same payments had been sent again. And the command opened every store, though it reads one.

## The fix

Whatever an owner has gained in that asset since the restore moves from `amount` to `unsure`. The command skips a store that does not open, takes `--archive`, and refuses an asset that is not registered.

We thought of doubting only a payment with the same payer, reference or amount. But a payer may use another address, or pay in parts, and an import cannot be undone.
We read the feed and not the archive, which lacks the last seconds. No list can know of a payment that is made after it.
