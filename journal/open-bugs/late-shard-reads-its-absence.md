# After a power cut, a shard that comes back late first reads the head of each segment since

- **Outcome:** Partly fixed.
- **Test:** The last check of `a_late_shard_finds_the_few_segments_that_spend_its_coins_with_few_calls_in_a_row`, which is expected to fail.
- **Cost:** None.
- **Still open:** If most witnesses have restarted, a shard refuses until its reader has made one call for each segment above its watermark, in every store, 48 at a time. That wait grows with its absence. A slow store also delays shards that are not late.

An independent tester of the core (a model) started three of six nodes 100 s late, with stores of 40 ms. Their shards refused for 35 s, and for 0.2 s in 1.0.0, which [could spend a coin twice](../decisions/stream-as-second-line.md) instead.
Sharing the reads brought that to 12 s. [A shard now skips the rows of segments that spend none of its coins](../fixed-bugs/cold-start-reads-too-much.md), and that run has not been repeated since.

With stores that take 1 s a call, a power cut stops payments for 24 s. The witnesses' own reading comes first, and a shard may wait for two shared readings.

The tester proposed to skip the payments that began after the shard stopped. But a shard on an old disk does not know when it really stopped, and that is the case which the reading is for.
[One reader for all nodes](../decisions/one-reader-after-a-power-cut.md) does not end the growth either, since it keeps nothing from one round for the next.
Heads that sum up earlier segments too would end the growth. Two leaders would then write different files under one name, so we have not tried that.
