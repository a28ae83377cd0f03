# A shard that had gone back spent a coin again, although the archive had the first spend in another shard's stream

Subject: Witnesses

- **Outcome:** Fixed.
- **Test:** `a_shard_that_went_back_notices_that_another_shards_payment_spent_its_coin`, `a_double_spend_is_found_beyond_the_lowest_watermark`, and the model `cold_start`.
- **Cost:** After most witnesses have restarted, each shard makes about four requests for each stream in each store, and one more page of a listing for every eight million payments. So the requests grow with the square of the number of shards.
  A shard that returns long after the others reads all that they have archived meanwhile. `audit --offline` merges its sorted files once more.

## How it showed

It was noted when the guard was built, and an independent tester of the design review's suspects (a model) showed it on real processes. The witnesses' copies of their marks were stale, and everything started from a backup.
The payment's home refused, but the coin's shard acked a rival. `audit --offline` then said that no coin was spent twice.

## The cause

A shard looked only at its own stream, in which a claim leaves no trace. The audit stopped at the lowest watermark, which the refusing home held back.

## The fix

A grant carries its shard's watermark, so a payment under a forgotten claim is later than the watermark that the shard still has. The shard [reads all streams above that](../decisions/stream-as-second-line.md#in-detail-what-a-leader-in-doubt-does), and logs no time meanwhile.

The rule as it was first proposed was not enough, as the model shows. If the coin's shard still has the claim and only the home has forgotten, the coin's shard passes. It then asks the home to abort, which a waiting leader did, and releases the coin.
So a leader in doubt refuses Aborts too.

The audit also sorts the payments beyond the watermark, and looks for a coin with two spends. It asks nothing else of them, since their parents may not be archived yet.

## What lost

Waiting until every shard has passed its own check. If only the coin's shard has gone back, all pass. And one dead shard would stop all the others.

## A flaw in the first fix

It took a damaged segment for an absent one. A node also calls a file damaged if two reads of it fail while its folder can be listed, so an independent tester of the fixes (a model) spent the coin twice again by throttling both stores.
A listed segment must now be read soundly from some store. So if the newest segment of any stream is damaged in every store, all shards wait for an operator after a power cut. The last steps of the first test above show it.
