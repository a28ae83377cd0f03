# After a power cut, a shard that comes back late first reads all that was archived meanwhile

- **Outcome:** Partly fixed.
- **Test:** `a_shard_that_comes_back_late_need_not_read_what_the_others_have_accepted_meanwhile`, which is expected to fail.
- **Cost:** None.
- **Still open:** If most witnesses have restarted, a shard refuses until it has read every payment above its watermark from every store. That wait grows with its absence and with the others' load.

An independent tester of the core (a model) started three of six nodes 100 s late, with stores of 40 ms. Their shards refused for 35 s, and for 0.2 s in 1.0.0, which [could spend a coin twice](../decisions/stream-as-second-line.md) instead. [Sharing the reads](../fixed-bugs/cold-start-reads-too-much.md) brought that to 12 s, in one run on crowded cores.

Even a shard that is not late makes about 30 calls in a row. So after a power cut, one store that took 3 s a call stopped all payments for 95 s.

The tester proposed to skip the payments that began after the shard stopped. But a shard on an old disk does not know when it really stopped, and that is the case which the reading is for.
A cure would have each segment's header list the ranges in which its payments spend coins. That is a new version of segments, and has not been tried.
