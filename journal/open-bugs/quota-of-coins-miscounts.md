# A token's quota of coins is miscounted both ways

- **Outcome:** Not tried yet.
- **Test:** `test_quota_of_coins_miscounts` in `scenes/`, which is expected to fail.
- **Still open:** A rate-limited token can pass its quota and fill the ledger for everybody, as can several tokens together. A token that has added no coin can be refused.

An independent tester of the core (a model) moved coins between shards at the quota, and 1.8 million became 5.9 million. A move is free where it lands, and leaves its source below the peak, where splitting is free again (`ledger/src/proposer/quota.rs`). Conversely, logged charges only add up, while a new leader forgets the peak. That may not be the only cause of the second fault.
