# Without the index, a wallet receives nothing, refunds nothing, and at first pays no request

- **Found by:** an independent tester of the wallet's fixes (a model), when wallets still read the feed.
- **Outcome:** [Fixed for requests in an outage,](../fixed-bugs/wallet-stopped-by-an-outage.md) and no further: [an exception for new keys paid twice](../fixed-bugs/first-mint-without-the-index.md). No fix in the wallet is possible for the rest. Release 1.0.0 went on, and could pay or deliver twice.
- **Test:** `a_wallet_whose_token_lacks_the_feed_pays_a_request`, which is expected to fail.
- **Still open:** `wallet pay REQUEST` says "not known" until the index has shown one of the wallet's coins. `receive` and `refund` say so unless the index has reached the present. So none works with only a token that lacks `feed`.

## Why it stays

Take two copies of an empty wallet, and tell each of another coin. Without the index, neither can learn of the other's. If both pay one request, their payments share no coin, and the ledger keeps nothing else by which they could conflict, since a reservation expires. Each copy sees just what it would see if it were alone. So either both pay, or a wallet that is alone refuses too.

`receive` and `refund` need the index every time. [Another program's refund](../fixed-bugs/receive-missed-a-refund.md) may spend a coin that the wallet has never heard of, and then changes no answer that the wallet can get from the nodes.
