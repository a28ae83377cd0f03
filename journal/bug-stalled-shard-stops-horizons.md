# One stalled shard stops every shard's horizon

- **Outcome:** Not reached.
- **Test:** `a_stalled_shard_holds_back_no_other_shards_horizon`, which is expected to fail.
- **Cost:** None.
- **Still open:** While one shard or the directory is stalled, no shard's horizon moves, so history grows on every node. If that lasts until their disks reach the reserve, sound shards refuse payments with `ledger_full`.

## How it showed

With one shard stalled, the history of all others grew. That [no longer kills their nodes](bug-full-disks.md).

## The cause

The directory gives all shards one target, the lowest of their progress. A stalled shard may hold a claim, and its resolver must still get an answer from that payment's home.

## The fix

None yet. Each shard could raise its horizon by its own progress, if a resolver that hears "too old" asked the archive, and then settled or released by its answer.
