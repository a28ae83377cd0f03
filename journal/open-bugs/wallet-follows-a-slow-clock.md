# After a restore, one slow clock gets every payment of a wallet rejected

- **Outcome:** Not tried yet.
- **Test:** `test_wallet_follows_a_slow_clock` in `scenes/`, which is expected to fail.
- **Still open:** While new expiries fall in a restore's hole, the wallet and the Rust client get `maybe_lost` for every payment if their clock or their node's is slow by more than the payment's lifetime. Set that clock right.

An independent tester of the SDKs (a model) showed it with a node ten minutes slow. The client learns that a clock is slow only from `expired` (`client/src/clock.rs`), which the ledger never says in a hole. [The other SDKs' fix](../fixed-bugs/slow-clock-after-a-restore.md) should suit it too.
