# The simulator found a new shard's lost entry in its source's log

Subject: Testing

- **Found by:** seed 4005122 at 3420fd27, in [the check of the release](../decisions/checking-the-release.md).
- **Outcome:** Fixed. The fault was in the checker. A second reader (a model) read the change, and found it as strict.
- **Test:** `what_a_source_logs_after_a_split_is_no_entry_of_the_new_shard`, in the simulator.
- **Cost:** None.

The seed ended with a claim that had lasted 10 s "with both majorities". All three nodes had been reverted at once, just after a split. The new shard's witnesses had marked entry 128, which no replica had any more. So that shard rightly waited.

The checker excuses such a wait only if no voter's disk has the marked entry. Since [an earlier fix](checker-blames-a-new-shard.md), it looks in the source's log too.
Both shards had got the same leader in the same term, and had logged the same roster as entry 128. So the source's entry passed for the lost one.

The checker now looks in the source's log only up to the split.
