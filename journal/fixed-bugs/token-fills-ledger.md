# A token could fill the ledger with small coins

Subject: Tokens and security

- **Outcome:** Fixed. The way of counting was [replaced later](quota-of-coins-miscounts.md).
- **Test:** `one_token_cannot_fill_the_ledger_with_small_coins` in the cluster tests.
- **Cost:** A token with a rate limit that has added nearly every coin is refused further growth at 72% of the memory limit, and not at 90%. No alarm is raised until 85%. A shard logs one small write for each 1,024 coins of growth.

## How it showed

In the test, one token splits a coin into 2,048 again and again, until another client's mint is told `ledger_full`.

## The cause

A coin does not record which client made it, so nothing could count a client's coins.

## The fix

A client is [charged](../../crates/core/ledger/src/proposer/quota.rs) when it takes a shard beyond the most coins that it has held. It may account for four times what is still free on the leader's node. Each further hoarder then gets four fifths of the rest.

At first the test still failed. Its node has a limit of 140 MB, and grew by 30 MB a second, mostly in buffers. So 64 MiB are now set aside for those.

## Options that we rejected without building them

- A client's ID in each coin is exact, but costs every coin four bytes.
- Outputs less inputs grows for ever for a payer whose payees sweep their takings, although the ledger does not grow.
- Charges in the leader's memory alone would give a hoarder a new quota at each election.
