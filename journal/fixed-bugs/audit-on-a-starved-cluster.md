# `audit` failed on a sound but starved cluster

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `under_load_it_is_enough_that_each_shard_is_heard_in_some_look`
- **Cost:** None.

## How it showed

In [the check of every promise](../decisions/checking-every-promise.md), two clusters shared one busy core, and five audits of six failed. Each named only shards without a leader or a majority.

## The cause

It took two looks in a row in which every shard reported. With elections all the time, each look missed some shard. The command then ended as it does for books that do not balance.

## The fix

Under load, the books are checked in the archive, which must first reach the present in every shard. So it is enough that each shard has reported in one look. If one never has, the command still fails, but says that it has no verdict.
