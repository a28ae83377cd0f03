# An old node that woke after a restore broke the ended epoch in every store

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `an_old_node_that_wakes_and_writes_a_stale_idle_mark_harms_nothing`
- **Cost:** About 20 bytes in `epoch.json` for each old shard.

## How it showed

An independent tester of the operator's tools (a model) woke a paused leader after a restore. It wrote its stale idle marks. The feed, the follower, the offline audit and the next restore then all failed for good.

## The cause

That file, which is replaced in place, was the only proof that an old stream reaches the cut.

## The fix

The plan and the new `epoch.json` say where each old stream ends. A check by the writer could not help, since it may be paused between check and write, or be an old build. 

An `epoch.json` of 1.0.0 cannot gain that list, since it never changes. There the nodes keep a copy of each closing mark, and put it back at their next check of the side files. `a_stream_that_the_first_release_closed_stays_closed_if_an_old_node_wakes` shows that. A mark that was replaced in every store before this build first ran is not repaired.
