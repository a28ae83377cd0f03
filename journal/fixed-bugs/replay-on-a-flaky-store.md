# A replay made no progress while a few calls to the stores failed

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_replay_ends_although_every_read_of_the_streams_meets_an_error`, which fails without the fix.
- **Cost:** An error that ends a read early is not counted or logged, unless the next read meets it too.

## How it showed

The independent checker's schedule `restore-flaky` restores a cluster while one call in 100 to either store fails. All 13 shards read their own streams, and then none took a payment until the stores were sound again. No answer was wrong.

## The cause

In its last pass, a replay reads the other shards' streams in batches of up to 64 segments and searches. A batch makes hundreds of requests, and one error threw all of its work away.

## The fix

An error now ends the batch as its limit on size does: the coins that were found are logged, with the place at which each stream goes on. Only a batch that fails at its first step is a failure, so an error that lasts still raises the alarm.
