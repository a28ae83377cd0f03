# A token's quota of coins was miscounted both ways

Subject: Tokens and security

- **Outcome:** Fixed.
- **Test:** `quota` in the ledger's shard tests.
- **Cost:** Format 26. For each 256 coins of a token with a rate limit, a shard logs one small write and keeps one row. Counts begin anew with the raise. Until then a shard logs the old charges, for what each client makes beyond what it spends. A token now also accounts for another limited token's coins that it passes on.

## How it showed

An independent tester of the core (a model) moved coins between shards at the quota, and 1.8 million became 5.9 million. In another run, a token made 40,000 coins and swept them, twenty times, and was then refused though it had added none. It was also known that each further token could take four fifths of what was left.

## The cause

A client was charged when it took a shard beyond its peak, and charges only added up. A move was free where it landed, and left its source below the peak, where splitting was free again. A new leader forgot the peak, and so charged for the same room again.

## The fix

A shard knows [who made one coin in 256](../../crates/core/ledger/src/state/makers.rs), chosen by keyed bits of the coin's tag. The row is replicated, goes with its coin in a split, and ends when anybody spends the coin. Spending a coin that has no maker earns the right to make one. A count of 100,000 has a standard error of 5%. A client that has passed on as many may by chance account for about 7,000.

A client that is over may not add coins to a shard, wherever its inputs lie, except for a small allowance so that sweeps can land. Each client has [a reserve](../../crates/core/ledger/src/proposer/quota.rs), which the others must leave free.

## What failed

An independent tester (a model) read our first version, and showed three faults. There was no quota until the format was raised. The reserves took a fifth of the room, so beside many idle tokens one hoarder put every busy token over its quota. And a token that only passed imported coins on came to account for them all.

## Options that we rejected without building them

- Logging the peak mends the change of leader, but not the moves.
- Crediting spent coins to the spender charges a payer for ever if its payees sweep.
- Crediting them to everybody in proportion, or to whoever grew the shard last, lets ordinary traffic shift a hoarder's count to those who pay most often.
