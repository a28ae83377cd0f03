# An old node that woke after a restore broke the ended epoch in every store

- **Outcome:** Fixed.
- **Test:** `an_old_node_that_wakes_and_writes_a_stale_idle_mark_harms_nothing`
- **Cost:** About 20 bytes in `epoch.json` for each old shard.

## How it showed

An independent tester of the operator's tools (a model) woke a paused leader after a restore. It wrote its stale idle marks. The feed, the follower, the offline audit and the next restore then all failed for good.

## The cause

That file, which is replaced in place, was the only proof that an old stream reaches the cut.

## The fix

The plan and the new `epoch.json` say where each old stream ends. A check by the writer could not help, since it may be paused between check and write, or be an old build. An epoch that 1.0.0 has already ended still relies on the marks.
