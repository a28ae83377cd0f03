# With a zone down, shards stay on a team whose two nodes are starved

- **Outcome:** Not reached.
- **Test:** None yet.
- **Still open:** With a zone down, shards stay on a team whose two nodes are starved. At the target load, p99 was 12.7 s and 137,944 payments went unanswered.

It showed in our own runs.

**Cause.** The planner moves no shard away for slowness. It showed once, [on noisy hosts](../decisions/where-the-time-goes.md#on-noisier-hosts).

**A possible fix, not tried.** Move replicas off a team that stays slow.
