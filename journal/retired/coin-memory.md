# Coins in memory: bytes and cache misses

- **Decision:** Each slot keeps its coins in pages of 17, with one flat index.
- **Status:** Replaced by [coins of 24 bytes](../decisions/coin-tags.md) in 2eac7ab.
- **Key figure:** Memory for a coin fell from 185 to 130 bytes under load.
- **What lost:** One growing slab for each slot, and one pool for the whole shard (not built).

## Background

The aim is 120 bytes of the process's memory for each coin, which is 74 bytes itself. On 20 million coins the first
store took 162 at rest and 185 under load. It was also the largest item in the profile after signatures.

## Why it was so large

Each slot had one slab that grew by an eighth at a time. All 65,536 slabs grow in step, so they move through the
allocator's sizes together, are rounded up at each, and leave the last size's blocks behind. Our early test of the
store alone had shown 90 to 99 bytes, and we had believed it.

Since 63837ce a slot has pages of 17 coins, which nearly fill one of the allocator's sizes. Nothing is copied or freed as it grows.

We considered one pool of coins for the whole shard, whose free list would also hand out places that are still in
the cache. But a split would have to copy half of it. We did not build that.

## Why it was slow

A search missed the cache in the slot, in the hash table's control bytes, in its buckets and in the coin, each after
the other. The loop that fetched ahead (2711f25) branched on what it read, so few of those misses overlapped. Now
the index is one array of hashes and positions, and the fetching loops have no such branch. New history rows and
filters are filled in batches for the same reason (9104fe4).

## Result

Six nodes, `retail`, 20 million coins, 250,000 a second, one run each on a quiet machine without IFMA. The second
also has [packed entries](../decisions/log-entries.md) and [another verifier](../decisions/fallback-verifier.md).

| | memory a coin | CPU a payment, signature threads aside | p99 |
| --- | --- | --- | --- |
| 21c2239 | 185 B | 51 µs | 856 ms |
| fdf012b | 130 B | 45 µs | 70 ms |

We had hoped to cut the time in the store to a quarter, and did not come near. Fetching ahead alone still takes 4 µs a
payment, where it took 5.

## A full follower

A node beyond 90% of its limit refused payments that add coins, but only in the shards that it led. In the other two thirds it
had to apply whatever the leader accepted, so one small node among large ones would still have died. We found this by
reading; the only test had one node. A full node now tells its shards' leaders at every tick, and they refuse too.

## Later

Coins drift between slots, and a slot was only packed again when half of it was holes. By arithmetic, a long run would have
added about a third to the memory. Now an eighth is enough. The index also grows through the allocator's own sizes, to be
fuller. Neither was measured alone; see [one-machine.md](../decisions/one-machine.md) for the whole.
