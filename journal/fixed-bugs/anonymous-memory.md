# Strangers filled a small node's memory

Subject: Tokens and security

- **Outcome:** Fixed.
- **Test:** `the_bound_on_what_strangers_hold_follows_the_memory_limit`, in the cluster tests.
- **Cost:** On a node with less than 8 GiB, every client may have fewer bytes under way, down to an eighth.

## How it showed

With no token, 500 connections began health checks with many headers, and never finished them. A node with a `memory_limit` of 768 MiB grew to 985 MiB, and clients were told `ledger_full`.

## The cause

All connections together could hold 1 GiB, whatever the node had.

## The fix

The bound is an eighth of the node's memory, between 128 MiB and 1 GiB, and each client's quotas shrink with it. The floor leaves room for the largest batch.

## Review

An independent reviewer read the fix, and ran no attack of their own. The scaled limits apply with and without credentials, and also while the node is starting.
