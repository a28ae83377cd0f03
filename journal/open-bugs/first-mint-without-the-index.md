# A wallet that is set to have no index can pay a request that a copy has paid

- **Found by:** the developer of the wallet (a model). A tester (a model) showed it on real processes, with an index that was only down.
- **Outcome:** Fixed for an index that is down. The wallet used to probe the default address, and took silence for "no index". Now only its settings decide.
- **Test:** `a_first_mint_without_the_index_lets_no_copy_pay_a_request_again`, which is expected to fail. The fixed part has `only_its_settings_say_whether_a_wallet_has_an_index` and `a_first_mint_while_the_index_is_down_lets_no_copy_pay_a_request_again`.
- **Still open:** A new folder's first command is a mint to itself, with `--index none`, or with named endpoints and no named index. If the key had been paid before, that folder and a copy that has an index can each pay the same request. So can it and a clone of its whole disk from before that mint, if the clone mints too.

The folder [takes its mint for the key's first coin](../decisions/wallet-asks-the-index.md#a-new-key), and the copy knows of an earlier one. Their payments then share no coin. No answer of the nodes shows the earlier coin.

If only `--index none` allowed this, a new wallet in a ledger without an index would pay no request until it was given that flag. Marking the mint, so that copies spend its heir too, leaves out a copy whose last answer is older than the mint.
