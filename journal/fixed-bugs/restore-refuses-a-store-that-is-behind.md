# A restore refused a sound store that was only behind

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `a_store_that_has_a_new_shards_stream_but_not_yet_its_split_is_restored`, `a_store_whose_export_is_ahead_of_its_streams_is_restored`
- **Cost:** With an export, a plan searches each stream once more.

## How it showed

An independent tester of the operator's tools (a model) restored from the slower of two stores. Just after a split, `plan` reported a gap, and its advice dropped 96 acks that a follower had. With an export that was ahead of that store, it refused with no advice.

## The cause

A new shard uploads to all stores once any has its split, and the exporter writes to all what it has read from any. The plan took both for proof of what this store must have.

## The fix

A stream that no split leads to counts as tails. The cut is checked against the streams, and falls back to an earlier export if they do not reach it.
