# `feed --since 10min` left out payments after an outage

Subject: The feed

- **Outcome:** Fixed.
- **Test:** `a_time_ago_counts_from_the_ledgers_present_and_not_from_the_readers_clock`
- **Cost:** Such a command waits until every shard of its range answers.

## How it showed

A developer (a model) found it while going through [every use of the wall clock](../decisions/same-mistakes-in-backups.md).

## The cause

The span was taken from the reader's clock. While ledger time lags by more than that, the result lies in the ledger's future, so even payments that were acked later were left out.

## The fix

It is taken from the time that the shards give as their present.
