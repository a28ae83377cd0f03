# A wallet that has never searched the feed pays no request and takes no invoice

- **Found by:** an independent tester of the wallet's fixes (a model).
- **Outcome:** [Fixed for outages.](../fixed-bugs/wallet-stopped-by-an-outage.md) No fix in the wallet is possible for the rest. Release 1.0.0 went on, and could pay or deliver twice.
- **Test:** `a_wallet_that_has_never_searched_pays_a_request`, which is expected to fail.
- **Still open:** `wallet pay REQUEST`, `receive --invoice` and `refund` say "not known" until a search has found one of the wallet's coins, so they never work with only a token that lacks `feed`. Nor does `receive` for a payment's second coin, once its first is spent.

## Why it stays

Take two copies of an empty wallet, and tell each of another coin. Without the feed, neither can learn of the other's. If both pay one request, their payments share no coin, and the ledger keeps nothing else by which they could conflict, since a reservation expires. Each copy sees just what it would see if it were alone. So either both pay, or a wallet that is alone refuses too.

Nodes could let whoever proves that it holds a key read that key's feed. That would give every paying token a reader's share of the nodes, which operators now grant by the `feed` scope, so we have not done it.

`refund` needs a complete search every time, since another program's refund need not spend the anchor.
