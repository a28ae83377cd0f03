# With a zone down, shards stay on a team whose two nodes are starved

- **Outcome:** Partly fixed. The team sheds its clients, but keeps its shards.
- **Test:** None yet.
- **Still open:** With a zone down, shards stay on a team whose two nodes are starved. At the target load, p99 was 12.7 s and 137,944 payments went unanswered.

It showed in our own runs.

**Cause.** The planner moves no shard away for slowness. It showed once, [on noisy hosts](../decisions/where-the-time-goes.md#on-noisier-hosts).

**What is fixed.** Such a team's nodes take no clients, and others relay through it only if they must. With slowed processes, [only the payments that need its shards were late](../decisions/leaders-with-room.md#a-team-that-cannot-keep-up).
Those still wait without limit if the leader has less processor time than its shards alone need. We have not met such hosts again at the target load.

**A possible fix, not tried.** Move replicas off a team that stays slow.
