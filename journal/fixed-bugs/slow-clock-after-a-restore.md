# After a restore, one slow clock got every payment of an SDK rejected

Subject: SDKs and the wallet

- **Outcome:** Fixed in Go, TypeScript and Python. [The Rust client had it too.](wallet-follows-a-slow-clock.md)
- **Test:** `sdk/go/clock_test.go`, `sdk/typescript/test/clock.test.ts` and `sdk/python/tests/test_clock.py`.
- **Cost:** One look-up after a `maybe_lost` rejection whose expiry is ahead by the client's clock. While its shard is down, that takes 8 s, or Python's deadline.

## How it showed

An independent tester of the SDKs (a model) found it. After a restore with `--old-cluster-is-stopped`, one node was ten minutes slow. Each SDK that asked it got `maybe_lost` for five payments of five.

## The cause

A client learned that a clock is slow only from `expired`. In a restore's hole, the ledger says `maybe_lost` for good instead.

## The fix

For a made-up ID, `maybe_lost` for good counts as `expired`. For a real payment it cannot: a covered parent gets that answer before its expiry, and would move the client's time ahead.
So after such a rejection, the client looks up a made-up ID with the same expiry.
