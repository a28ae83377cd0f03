# A new shard added coins for a moment although a follower's memory was full

- **Outcome:** Fixed.
- **Test:** `a_new_shard_adds_no_coins_from_the_start_if_a_followers_memory_is_full` in the simulator, which failed before.
- **Cost:** None.

## How it showed

We suspected it after [the same gap for full disks](bug-new-leader-on-a-full-disk.md#review), and an independent reviewer played that script with full memory. On 13 of 16 seeds the new shard accepted 25 to 50 mints, which were sent 2 ms apart.
It refused all later ones. We have not seen it on real nodes.

## The cause

A new shard inherits its source's ceiling on coins. But it dropped the ceiling at its first tick, since the follower had yet to say that it was full for this shard too.

## The fix

Before that tick, the lane passes on what other nodes have said of their memory, as it does for their disks. The test is the reviewer's, without its marker.
