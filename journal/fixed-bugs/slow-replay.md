# A replay waited for clocks, began again at each election, and refused more than it had to

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_replay_after_a_long_stop_does_not_wait_for_other_shards_to_catch_up_with_the_clock`, on real nodes. In the ledger's tests, `a_new_leader_reads_on_from_where_the_last_one_stopped_unless_a_new_era_has_begun` and
  `a_shard_gives_statuses_and_ends_claims_while_it_waits_for_other_streams_but_shows_no_coin`.
- **Cost:** Log entries and checkpoints hold the list of streams that are left to read. Payments still wait for the whole replay, since any stream may have spent a coin, and each shard still reads every stream for itself.

## How it showed

The independent checker restored 6 shards that had since split into 48, with 15,000 payments to replay, on three cores. Over 30 s later statuses were still refused, and claims were still open.

After a stop of a day, a restored shard also waited until the other shards' ledger times had caught up, at ten times the clock's speed. In the test it still refused after 90 s.

## The cause

- The second pass waited until each stream's watermark had reached the reader's clock, and for one stream at a time.
- Each new leader began that pass again, and a busy cluster hands its shards over often.
- For every stream it searched by time and looked for lost segments, which takes dozens of requests. Those reads shared four permits with the uploads that they were waiting for.
- A shard refused every request until the end, though only coins depend on other streams.

## The fix

A [fence](replay-trusts-clocks.md) tells the reader where each stream must end, and makes its shard upload at once. The pass logs its progress. It searches only streams that are older than the backup, looks for lost
segments only before the fence, and has permits of its own. A shard gives statuses and ends claims as soon as its own stream is done.

On a busy machine, the checker's restore then took between 7 s and 20 s, where it had taken 23 s, and refused no status and held no claim for too long. [A replay can still outlast the limits](replay-outlasts-the-limits.md).

## Review

An independent reviewer read the logged progress against splits and new eras, and what a shard answers in the second pass against homes that replay too. They found no wrong answer.
A fence hurries only the records that are applied when it arrives. If a Commit is queued ahead of it, the reader may wait 5 s for the next fence. That was seen by reading, and is left as it is.
