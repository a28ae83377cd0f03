# What a validator and its messages cost

Subject: Speed

- **Decision:** A lane sends each shard one message a turn, and brings a turn's calls and tasks into cache before it takes their replies. The allocator stays as it is.
- **Status:** It stands. The aim of 10 µs less for each payment is missed: we estimate 1 to 2.
- **Key figure:** A cache in front of the allocator halved the allocator's samples, and did not lower the total.
- **What lost:** That cache. A shorter encoding of messages and a cheaper choice of relays were not built.

## The problem

On 63 two-core machines at 500,000 payments a second, CPU sets the p99. A message to a shard then holds one or two requests, and a lane's
caches are cold at each turn. So we suspected the fixed cost of each message.

That guess was mostly wrong. We profiled ef07dc8 with `perf record`, under
`tollgate bench --nodes 16 --shards 32 --coins 2000000 --rate 64000 --set cores=2 --set mesh.routing=grid --secure --discard-archive`, at 102 µs a payment.

| code | share of all samples |
| --- | --- |
| The validator, taking replies, with what that calls | 3.8% |
| The validator, starting payments, likewise | 2.4% |
| Encoding and queueing a lane's messages, likewise | 1.7% |
| Choosing a relay, which we had expected to matter | 0.1% |
| Writing packets, mostly in the kernel | 7.8% |
| Copies in the signature threads, which are inside the curve library and not ours | 2.1% |

No function of the validator or the mesh has 1% by itself.

## How we measured

The machine was shared and overloaded, and has no instruction counters. Two clusters side by side differed by more than any gain, since
load changes the length of a turn. What worked better was one cluster whose nodes all switch design every 173 ms by the wall clock, with
the samples of `perf record -k realtime` divided by their times. Totals are still uncertain by 2 to 3%. These runs had nine nodes, and their
files in memory.

## What we changed (635663c)

| change | result |
| --- | --- |
| Touch all of a turn's calls and tasks in one loop, so that their cache misses overlap. | The validator's samples fell from 4,140 to 3,590, or by 11% relative to the ledger's. That is about 0.6% of a payment. One run. |
| Keep each shard's leader beside its batch, instead of searching the route's members for each request. | `Route::serving_node`, which had 0.4%, is off the path. |
| Do not poll a link's timers and certificate check for each packet. | Side by side, `tokio` in the network thread fell from 7.9 to 6.6 µs, of 278. One run, at 18,000 a second. |
| Send grants in the same message as the turn's other requests. | Nothing that we can show at 18 shards. It can only lower the number of messages. |
| Box the large kinds of message, from 240 bytes to at most 96; size vectors by their last use; do not zero a buffer before decrypting into it. | Not measured apart. |

With all of them, two clusters side by side took 287.8 and 281.8 µs a payment, which is within the noise.

`Lane::hold_requests` (ef3f9ea) also merges the messages of the turns within one round. With one extra turn after each sync, it gained nothing that we can show. Nor did it on 63 machines ([fewer turns](fewer-turns.md)), so it is gone.

## A cache in front of the allocator (e898510, removed in the next commit)

mimalloc's small allocation is among a lane's largest items, and we took that for cache misses on its free lists. So we had each thread keep the blocks that it
freed last, and use them first.

| samples, without and with the cache | in the allocator | in `memmove` and the like | in all |
| --- | --- | --- | --- |
| 30,000 a second, overloaded | 3,152 and 1,681 | 3,418 and 3,661 | -0.1% |
| 18,000 a second | 5,584 and 2,720 | 3,000 and 3,718 | +2.8% |
| the same, each node pinned to two cores | 6,491 and 3,175 | 2,968 and 3,556 | +1.2% |

The misses seem only to have moved to the first use of each block. So a profile overstates what a better allocator could save. It might differ
on a machine that a node has to itself, which we did not try.

## What is left

A flat profile calls for the compiler. The profile `dist` [saves 6%](costs.md), and profile-guided optimisation has not been tried.
