# A token can fill the ledger with small coins

- **Outcome:** Not reached.
- **Test:** `one_token_cannot_fill_the_ledger_with_small_coins`, in the cluster tests, which is expected to fail.
- **Cost:** None.
- **Still open:** A rate limit bounds how fast a client adds coins, but not how many. A token that is never revoked can fill the ledger, and every client's payments that add coins then get `ledger_full`.

## How it showed

In the test, one token splits a coin into 2,048 again and again, until another client's mint is told `ledger_full`.

## The cause

A coin does not record which client made it, so nothing can count a client's coins or give its share back when they are spent. A fix needs that record in every shard, or a smallest amount for a coin, which is a change to the rules of payments.
