# A new shard added coins for a moment although a follower's memory was full

Subject: Disks and memory

- **Outcome:** Fixed.
- **Test:** `a_new_shard_adds_no_coins_from_the_start_if_a_followers_memory_is_full` in the simulator, which failed before.
  `a_new_shard_refuses_payments_although_its_full_follower_has_not_applied_the_split` failed until [the second fix](#the-second-fix).
- **Cost:** None.

## How it showed

We suspected it after [the same gap for full disks](../fixed-bugs/new-leader-on-a-full-disk.md#review), and an independent reviewer played that script with full memory. On 13 of 16 seeds the new shard accepted 25 to 50 mints, which were sent 2 ms apart.
It refused all later ones. We have not seen it on real nodes.

## The cause

A new shard inherits its source's ceiling on coins. But it dropped the ceiling at its first tick, since the follower had yet to say that it was full for this shard too.

## The fix

Before that tick, the lane passes on what other nodes have said of their memory, as it does for their disks. The test is the reviewer's, without its marker.

## Review

An independent reviewer read the fix, ran nothing, and found no regression. The new shard gets its source's deadline and no later one, so it refuses for at most 1 s after the follower last said that it was full.
The rule for disks still runs before the tick that uses it.

One case is left, for disks as well, and no fix was tried for it. A follower names the new shard only once it has applied the split. If it does so more than 1 s late, the new shard accepts payments until then, as any shard does whose full follower is silent.

The reviewer also checked the two tests whose set-up had been moved into shared functions, `a_new_shard_refuses_payments_from_the_start_if_a_followers_disk_is_full` and `three_urgent_snapshots_from_hung_disks_do_not_keep_out_a_healthy_fourth`.
Their steps, timing, seeds and assertions are the same, so they are as strict.

## The second fix

Fullness is a fact about a node, but a lane kept it for each shard, and needed one exception for new shards and another for former members.
It now keeps [the nodes that have lately said so](../../crates/core/lane/src/full_nodes.rs), and a shard is full while one of them is its member. Both exceptions are gone.
A new shard has its source's lane, so what the follower says of the source reaches it.
