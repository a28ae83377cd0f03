# A list of one asset could be minted as another, and two other faults of assets

Subject: Assets, issuers and imports

- **Found by:** a tester (a model) who had written none of them.
- **Outcome:** Fixed. No release had them. No node gave a wrong answer.
- **Test:** See the table.

| fault | the rule now | test |
| --- | --- | --- |
| `restore owed --asset EUR` wrote a list that named no asset, so `import` without that flag took it for the founding one. And `import --asset EUR` took rows whose `asset` was empty, which is how exports write the founding asset. | The list has a column `asset`, and an empty cell names the founding asset. | `no_coin_pays_twice_and_the_list_repays_only_what_is_gone`, `an_asset_is_registered_imported_rotated_and_restored` |
| deabbc1e's `issuers` passed over charters, and its `proposal rotate --recovery` proposed the last registered asset's issuer as the ledger's. One recovery key for both would have signed that validly. | Once there is a charter, the list goes only to a caller that says `charters=true`. | `a_caller_that_knows_of_no_charters_is_not_told_the_issuers` |
| With the witnesses' number gone too, a restore could miss a lost rotation. A mint by the earlier redeemer passed as explained, and an export kept only the later of the founding asset's last mint and last redemption. This one was found by reading. | A signer must have held that very office, and a manifest keeps both in `last_signers`. | `an_export_shows_a_lost_rotation_whoever_has_signed_since` |

## What held

A client with its own encoder sent 10,752 payments in three assets to three nodes, in two runs. Meanwhile six nodes were killed and one paused, 12 shards became 71, and the euro's keys were rotated.
Of those, 4,711 were wrong on purpose: a misstated asset, alone or racing the true spend; a coin named in two assets; an unbalanced or mixed payment; and a wrong, rotated or merely claimed issuer or redeemer.

| promise | the record |
| --- | --- |
| P2, P8: no coin is spent twice or as another asset, and only an asset's own keys mint and redeem | No wrong payment is in the feed, and no coin has two spends. Each asset's sum equals the audit's. |
| P7, P9, P12: what is acked is kept once, and a valid payment loses only to a rival | No exception. |
| X1: the index counts each asset apart | Every owner's three balances equal the record's. |
| P22: a restore neither makes nor destroys money | Six streams lost their last seconds. Of the second run's 2,709 acks, 54 were `maybe_lost`, and the rest `accepted`. The sums and all 18 rows of `restore owed` equal the record's. |
| A code is registered once | Of two registrations that were submitted together, one was refused. |
| A lost rotation is noticed | A plan without the files of the euro's rotation was refused. So was one that also lacked the dollar's registration. |
| deabbc1e never miscounts | Its index, follower, exporter, feed, offline audit, restore and proposals refuse. Its wallet says "or more" or "not known". Its quiet audit gives the founding asset's sums, beside the count of all coins. |

`proposal pay` and `redeem`, the wallet, statements, webhooks, the feed and the audits printed each asset apart. The console was only read, and no metric has an amount.
`statement.csv` and a few of the wallet's refusals did not name their asset ([fixed later](unknown-asset-had-a-balance.md)). deabbc1e's exporter takes newer manifests for damaged ones before it fails.

## The changed tests

- **The simulator no longer forbids `not_issuer` for a registered asset.** That assertion was wrong: the answer is a retry, which a deposed leader may give. The checker is less strict now, since it relies on the planted `split-forgets-assets` to show that a lasting refusal is still caught.
- `rolling-upgrade` keeps its limits, and does more under the same load.
- "Version 3 is unsupported" tests the first unknown version, as before.
- `LocalNode::pause` only waits until the fault has taken effect.
