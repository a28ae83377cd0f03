# A new wallet that mints without the index can pay a request that a copy has paid

- **Found by:** the developer of the wallet (a model). A tester (a model) showed it on real processes, with an index that was only down.
- **Test:** `a_first_mint_without_the_index_lets_no_copy_pay_a_request_again`, which is expected to fail.
- **Still open:** A new key is paid, and then its folder mints while no index is named and none answers at the default address. Until that folder first reaches an index, it and a copy that has one can each pay the same request.

The folder [takes its mint for the key's first coin](../decisions/wallet-asks-the-index.md#a-new-key), and the copy knows of an earlier one. Their payments then share no coin. No answer of the nodes shows the earlier coin.

If only `--index none` allowed this, just a user who gives the index to some copies would be exposed. But a new wallet in a ledger without an index would then pay no request until it was given that flag. Marking the mint, so that copies spend its heir too, leaves out a copy whose last answer is older than the mint.
