# What a payment costs in a lane

Subject: Speed

- **Decision:** A leader takes a turn's requests together, after prefetching what they need, the places of new entries included.
  A heartbeat's reply waits for an acknowledgement that is about to follow.
- **Status:** In use since 02ae895. We aimed to save a third of a lane's time, and missed that.
- **Key figure:** With 63 lanes on one core, a payment cost a fifth less. In real clusters the lanes saved only 4 to 8%. Both figures include a change that we then took back.
- **What lost:** Logging each payment's ID, a dense map for claims, every way of leaving work for the round's turn, and several small changes.

## The problem

On 63 two-core machines, each microsecond that lanes spend on a payment is worth [about a millisecond of p99](fewer-turns.md), and they spent 48.
[Two](message-costs.md) [attempts](cache-misses.md) had found a flat profile. Both measured small clusters, whose messages are fuller and whose caches are warmer.

## How we measured

`cargo run --release -p tollgate-sim --example lane_cost` has [since been given team leaders](a-leaders-lane.md#how-we-measured). Here it runs 63 real lanes on one thread, on simulated time, under a load like `retail` at 500,000 a second. A message then holds
one or two requests, and every turn begins with cold caches. It counts the CPU time of the turns, with the encoding of messages. It has no sockets, TLS or real history, which took about
three tenths of a lane in a real cluster of 15 nodes. Its caches are colder than a real node's, since 62 other nodes run between two turns. So it overstates what prefetching gains.

The machine was shared, and one build took anything from 17 to 31 µs. So the variants ran **at once on one core**, with `taskset` and `MIMALLOC_PURGE_DELAY=-1`, on three cores or six.
Their ratio then repeats to within about 2%, and a rebuild can move it by a few percent more. Each row is the median core, and compares only with itself.

| change | µs before | after | kept |
| --- | --- | --- | --- |
| Take a turn's requests together. Prefetch whole calls, tasks and payments. Let new tasks reuse the places that replies have just freed. | 21.5 | 18.4 | 38220b0 |
| Log the payment's ID, and do not copy a spool's full page | 19.2 | 18.6 | f1558ae; a1a0934 was taken back |
| Prefetch the places of new entries in a shard's maps, and find a shard's range without reading its route | 19.2 | 18.1 | 38220b0 |
| Scan the Offers only when one may have expired, measured together with other work on the main branch | 21.2 | 20.0 | 114d93b |
| **All of those, against 87c17fa** | **26.4** | **21.5** | |
| Claims in a dense array, whose last freed place is used first | 21.8 | 21.9 | no |
| Between rounds, decode requests but do not screen them, and send none | 20.0 | 21.7 | no |
| Between rounds, leave requests undecoded | 20.0 | 20.1 | no |
| that, and start no client request | 20.0 | 19.8 | no |
| that, and take no reply | 20.0 | 19.3 | no |
| A flat list of replies, forced inlining in the proposer, and prefetching the ends of its queue and of the spool | 21.5 | 21.3 | no |

The options that lost were not committed. The last way of leaving work for the round would delay responses to clients by more than it saves.

## Why these gained

- **The ledger prefetched each message's coins by themselves.** With one request in a message no two misses overlapped, and that prefetching alone was a tenth of all the time. It is now half that, and fetches much more.
- **A write to a cold line is not free.** The samples fell on copies that came just after an insertion into a map. We take it that such a copy reads what was just stored, and so waits for all earlier stores.
  `HashMap` cannot say where a new entry will go, so [`Table`](../../crates/core/ledger/src/table.rs) works that out from `hashbrown`'s layout. The address is only a hint, and a test fails if the layout changes.
- **Nearly every round confirms a read,** since some status query finds nothing. Each follower answered that heartbeat at once, in a packet of its own, just before its acknowledgement. By our count those were 2 of a
  node's 20 packets in a round. The reply now goes with the next packet, or after 20 ms. So a `not_found` can take a sync longer. The program above has no packets, and cannot show this gain,
  and the real clusters below wrote only 2 to 4% fewer packets.

Taking requests together changes their order relative to other messages, so the simulator's seeds give other runs than before.

## In real clusters

We ran 87c17fa with and without these changes alone, in turns, on a quiet 32-core EPYC without IFMA: `tollgate bench --seconds 9 --discard-archive`, with 4 to 6 million coins. The 27 nodes had
`--shards 27 --set cores=2 --set mesh.routing=grid`. These are medians of three, before and after. On six nodes the ranges of the totals overlap.

| nodes | a second | lanes' µs a payment | all µs | p99, ms | bytes of disk |
| --- | --- | --- | --- | --- | --- |
| 6 | 50,000 | 59.5, 57.1 | 142, 139 | 29, 28 | 1,614, 1,701 |
| 6 | 200,000 | 35.6, 32.6 | 89, 87 | 61, 60 | 1,929, 2,169 |
| 27 | 130,000 | 67.3, 64.4 | 163, 159 | **62, 139** | 2,070, 2,251 |

So the lanes save 2 to 3 µs. To explain the last p99 we ran the 27 nodes for 18 s. Both builds have one slow stretch, which we take for the first checkpoints of all nodes on one disk. With the changes it
came two seconds sooner, and so inside the shorter window. It was also worse: its slowest second had a p99 of 108 ms against 84, and the whole run 67 against 60. The other seconds were no slower.

We suspect the larger log. a1a0934 had put each payment's ID into it, since hashing it again took followers 2 to 4% of a lane. Half a microsecond is not worth 5 to 12% more writing, so we took that back.
**We have not measured since,** so it is not shown that this cures the slow stretch.

## Wrong guesses

- **That fewer messages would be cheaper.** Holding requests until the round cut the messages of a payment from 4.4 to 2.9, and cost 8% more. What is decoded in one turn and used in the next is fetched twice.
  The mesh would have saved something that this program does not count, but [on 63 machines](fewer-turns.md) that did not show either.
- **That a new claim should reuse a warm place.** It lost as `indexmap` [had](cache-misses.md), though nothing had to move. Its index is one more miss.

## What is left

Tags take about 6%, of which a leader makes each input's three times. Allocation takes 6%, the maps' look-ups 6%, and `borsh` 7%. In a real cluster a lane also spends a sixth of its time writing packets.
