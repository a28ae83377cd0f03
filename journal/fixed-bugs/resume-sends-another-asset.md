# `wallet resume --asset EUR` sent dollars, and the wallet answered for assets that do not exist

Subject: SDKs and the wallet

- **Found by:** an independent tester (a model). The rest was found by going through every command with a second asset and an unknown one.
- **Outcome:** Fixed. 1.2.0 has it.
- **Test:** `resume_keeps_to_the_asset_that_it_is_given_and_names_the_others`, `no_command_answers_for_an_asset_that_the_ledger_lacks` and `an_order_is_paid_taken_and_refunded_only_in_its_asset`.

A payment in dollars was in doubt, and one in euros failed before it was saved. `resume --asset EUR` sent the dollars and said `accepted`, which a script took for the euros.

**Cause.** `resume` looked in other assets whenever its own had nothing in doubt, whether or not the user had named one.

**Fix.** A command chooses its one asset first. Only a plain `resume` looks elsewhere, and it names every other asset that is still in doubt.

| the same kind | now |
| --- | --- |
| A plain `resume` could pick an asset that had only a killed receipt, and miss a third asset's payment. | Receipts do not count. |
| With a mistyped code, `balance` said 0, `resume` that nothing was in doubt, and `lookup` that the coin was spent. `address --invoice` made a request that nobody could pay. | They are refused. A folder that has a history or a doubt in the asset is still opened, since a restore may have lost the registration. |
| Refusals such as "71 is needed" named no asset. | Every error of a registered asset begins with it. That is one place, and `WalletError` keeps its fields. |
| In Rust and Go, `Transfers` on an index `of("EUR")` paid in the founding asset unless the details named another. | It refuses details that name none. The tests are `an_order_that_cannot_be_meant_is_never_sent` and `TestAnIndexOfOneAssetPaysNoTransferInTheFoundingOne`. |

**Cost.** With `--asset`, a command that has no history in that asset asks a node once more. A mistyped code takes 2 s, in case the node has yet to hear of it. A plain `resume` opens the wallet twice.
