# The simulator took a new shard for one that had lost an entry

Subject: Testing

- **Outcome:** Fixed. The fault was in the checker.
- **Test:** `a_shard_that_has_just_been_split_off_has_lost_no_entry`, in the simulator.
- **Cost:** None.

[A run of 94,000 seeds](../decisions/checking-every-promise.md#94000-more-seeds) found it. At 9b92fcfe, seed 70047597 ends with "no replica reports that 75a10000 has lost a marked entry".

The trace shows two shards. Faults beyond the model had destroyed entry 173 of shard 80000000, and both its running replicas reported that, as they should. So the run gave up, and looked for the shard to blame.
Shard 75a10000 had been split off 30 ms earlier. Its witnesses held its first seal, which marks the split's own entry, 73. All three replicas had applied that, and had it in the source shard's log.
But the checker looked only in the new shard's own log and checkpoint, which were still empty.

It now looks in the source's log too. That only takes an excuse away, so no run that should fail can pass by it.
