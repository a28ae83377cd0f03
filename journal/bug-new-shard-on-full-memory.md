# A new shard adds coins for a moment although a follower's memory is full

- **Outcome:** Not reached.
- **Test:** `a_new_shard_adds_no_coins_from_the_start_if_a_followers_memory_is_full` in the simulator, expected to fail.
- **Cost:** None.
- **Still open:** If a shard splits while only a follower's node is above 90% of its memory, the new shard accepts payments that add coins for about 100 ms, where it should say `ledger_full`. Those coins use up some of that node's last 10%.

## How it showed

We suspected it after [the same gap for full disks](bug-new-leader-on-a-full-disk.md#review), and an independent reviewer played that script with full memory. On 13 of 16 seeds the new shard accepted 25 to 50 mints, which were sent 2 ms apart.
It refused all later ones. We have not seen it on real nodes.

## The cause

A new shard inherits its source's ceiling on coins. But it drops the ceiling at its first tick, since the follower has yet to say that it is full for this shard too.

## What is left

`Lane::inherit_full_disks` passes on what other nodes have said of their disks. Doing the same with `full_elsewhere` should close this gap. That has not been tried.
