# Admission

Subject: Overload and slow machines

- **Decision:** A node takes requests only as fast as its lanes accept them, serves clients by fair queueing, and refuses excess work on
  arrival.
- **Status:** In use, except for refusing on arrival, which [retry-storms.md](retry-storms.md) replaced. [Backpressure](backpressure.md) later replaced the halved batches and the limit on a queue's length, and
  [cost](hostile-clients.md#limits-by-cost) replaced bytes in rate limits.
- **Key figure:** Refusing on arrival cut the p99 of the wait for a `retry` from 283 ms to 45 ms, in one run each.
- **What lost:** A fixed window of requests in flight, dropping from the head of the queue, and 512 waiting requests for each lane.

## Background

A node cannot know its capacity: that depends on the processor, the payments and the other nodes. Figures here
are from a crowded machine (load average 140 to 270 on 32 cores), so only large differences mean anything.

## What paces a node

We thought first of a fixed window of requests in flight, and dropped it on paper. Work that is stuck, behind
a shard with no majority or a parent that never comes, fills such a window without using any CPU, and shuts out work that could be
done. Counting only recent work fixes that, but then nothing limits the backlog of a slow machine.

So there are two separate limits.

- **Pace** comes from the lanes. Signature threads wait while a lane has not taken its last requests, and a
  lane that is busy finishing payments checks its inbox less often. Stuck work does not slow this pace.
- **A memory limit** is separate. A stream may hold as much memory as is still free, and a client four times that, so a flood of
  orphans always leaves some for others.

What waits in front of the signature threads is served by deficit round robin, among clients and then among a
client's streams. Cost is counted in bytes, because those are known before anything is decoded.

## How much to hand a lane

Three one-lane nodes held to three cores, `retail`, offered 20,000 to 120,000 a second in turn, with every
refusal sent again. One run each, on the code of b359741:

| requests that may wait at a lane | accepted a second, offered 30,000 / 45,000 / 120,000 | mean time in the ledger |
| --- | --- | --- |
| 512 | 22,695 / 19,173 / 20,728 | 274 ms |
| 128 | 29,868 / 28,324 / 29,760 | 114 ms |

Either way throughput stayed level at four times the load and more, under millions of refusals. We had chosen
512 for fear of starving the lanes. It only made their rounds longer, and a payment waits for about ten rounds. We took
128 (eaa48f0).

## Where to refuse

The first queue (ca6ab0a to eaa48f0) dropped from its head: a request was refused once it had waited 250 ms, or
20 ms if its stream had not caught up in that long. We expected that the shorter limit would always apply in an overload. But a stream
that is only somewhat over its share does catch up now and then, and each time its next refusals came a quarter
of a second late.

Now (21c2239) newcomers are refused on arrival while the oldest request has waited over 100 ms, or 20 ms if the
stream was refused lately. `tollgate-chaos --scenario overload --rate 12000`, one run each:

| | p99 of the wait for a `retry` | background clients' p99 in the surge | the same when quiet | leaders lost |
| --- | --- | --- | --- | --- |
| from the head | 283 ms | 293 ms | 178 ms | 0 |
| on arrival | 45 ms | 251 ms | 78 ms | 0 |

The second run missed two of the scenario's aims: background clients' p99 was over twice its quiet value in the surge
(251 ms) and in the flood of status queries (194 ms). The machine was so crowded that the capacity which the
scenario found was less than half of what it then accepted, so we cannot say whether admission is at fault.

Refusing on arrival has a price that we accept: what was let in just before an overload waits behind the
rest, for up to the allowed wait multiplied by the factor of overload. After 500 ms it is refused anyway.

## A surge that did not end

On 8 cores `overload` twice left background clients with a p99 of 8 s "afterwards". In our repeat the cluster held no backlog: about 6,000 requests
were in flight throughout, for 30 ms each. The backlog was in the load process, and had two causes.

- **The surge was still going on.** Its one thread could not keep up, and went on sending the payments that it had missed for 7 to
  18 s after the end. Now it stops on time, and offering less than three times capacity is a missed aim of its own (62e15d8).
- **Equal shares were too small.** Background clients need half of capacity and had as many streams as the surge, so they got half
  of what the cluster accepted, which was a little less than its capacity. They fell behind for good, and their retries made a
  second surge. Now a stream's refused requests count against its share, raising the cost of those that are served up to fourfold
  (192230c). With both changes, on 8 cores: 127 ms in the surge, and 43 ms afterwards.

What remained was the length of a saturated lane's rounds. A surge of 20 s on an idle EPYC without IFMA, one run each:

| batch, and requests that may wait at a lane | cores | capacity | accepted of it | background clients' p99 |
| --- | --- | --- | --- | --- |
| 64 KiB, 128 | 32 | 112,000 | 1.04 | 181 ms |
| 32 KiB, 64 | 32 | 112,000 | 1.00 | 70 ms |
| 64 KiB, 128 | 16 | 127,000 | 0.97 | 226 ms |
| 48 KiB, 96 | 16 | 123,000 | 1.00 | 76 ms |
| 64 KiB, 128 | 8 | 86,000 | 1.08 | 167 ms |
| 32 KiB, 64 | 8 | 84,000 | 0.98 | 132 ms |

Short rounds cost 4 to 11% of the throughput. So we halve both only for a batch that holds a flood *and* a modest stream
(59af31c). When everybody is behind there is nobody to protect, and the node works at its most efficient. We have since
[taken that out](backpressure.md#full-batches-after-all).

At full length on that machine (59af31c, no violation; misses in bold):

| cores | accepted | `retry` p99 | surge | afterwards | greedy | statuses | slow reader | forgeries | slow shard |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 32 | 0.97 | 8 ms | **107 ms** | 30 ms | 47 | 72 | 66 | 43 | 92 |
| 8 | 1.14 | 14 ms | **132 ms** | 38 ms | 56 | 39 | 59 | 70 | 59 |

**On a shared machine the same code collapsed once more.** It seems to have lost a third of its speed after the search, so it
accepted 0.69 of "capacity", and the background clients' backlog never drained: their thread spent its time on refusals. A retry
delay that grows with how much more a stream offers than it is served, its *excess* (0d70978), is meant for that. But a surge's
stream is served last, so its own excess is twice the node's. It was told 400 ms and more, its backlog outlasted it by 20 s, and
0.85 was accepted. Now the lesser of the two excesses counts.

That was measured only on the shared Xeon, without the closing checks. On 32 cores the surge met every aim: 1.09 accepted, 90 ms,
and 38 ms afterwards. On 8 it accepted 0.89, with 114 and 41 ms, but the p99 of a `retry` was 516 ms: a flood got more requests
into the queue in 20 ms than it was served in 500, so those were refused only after waiting 500 ms. So a refused stream could then
queue only about 100 ms of what it was served ([since replaced](backpressure.md#what-else-it-took)). In two more runs on 8 cores
that p99 was 28 and 55 ms. They accepted only 0.79 and 0.72, with 41 and 136 ms afterwards. Their lanes were as busy as before, so
we blame the machine, but we did not show it.

On 8 cores with IFMA the load process took over two of them, offered 2.7 to 2.9 times capacity, and less than 0.9 was accepted.
And the surge's p99 was mostly over 100 ms. Our guess was that a node paces itself only by its own lanes, so quick nodes let in more than
the slowest replica can apply promptly, and the validators' window acts only from 150 ms. [The first half was right](backpressure.md).

## In detail: when a payment is refused

A long queue is useful after a stall, because it will drain. It is useless if the stream keeps sending too much. The node cannot tell
the two apart at first, so it is patient.

1. A stream becomes a **flood** when its newest payment can expect to wait 600 ms. The estimate is the wait of its oldest, times the ratio of
   what it has lately offered to what it was served.
2. What it had queued by then is still served. Its new payments are refused after waiting 50 ms, so the client soon hears of the trouble.
3. It stops being a flood when nothing has been refused for 250 ms.
4. No payment waits for more than a second.

A stream that offers more than it is served also gets a smaller share of the turns, down to a quarter. Suppose that one stream needs 60%
of a node, and another offers 250%. With equal turns the first would get 50%, and fall behind for ever. With this rule it gets all it needs.

## In detail: clients that send everything again

A refusal costs about a hundredth of a payment, but a client that answers each with a new copy can cause millions a second. So a stream
[hears only seven refusals](../../crates/core/flow/src/refusal_pace.rs) for each payment that is served. The rest wait at the node, as a tag each, for up to 3 s. That covers three times
the node's capacity, so up to that load a refusal takes about 50 ms.

The stream is still read meanwhile, since a client that resends on a timer would otherwise fill its socket with copies that are stale by the time they are read.
Only when it sends 64 times what it is served does the rest wait there, and [recovery can then take minutes](../../journal/open-bugs/stale-copies-pile-up.md). A batch that has been read is always passed on whole.

## In detail: look-ups are refused last

A client needs status queries most when its payments are in doubt. So look-ups have a queue of their own, which has [a third of the work](polls-and-forgeries.md)
and no limit on waiting. They are charged first against the rate limit, some memory is kept for them, and no lack of [credit](credit.md)
refuses them. A stream with 16,384 unanswered look-ups is not read until some are answered. Its look-ups also wait while all streams together have too many, and a client may have half of the 131,072 that others leave free. Nor does the deadline of 3 s refuse a status query while its
shard is answering. The query waits for up to 30 s, and the intervals between its copies double. A query for a shard that is down waits 3 s for a follower's answer. Once one has
waited in vain while 256 were waiting at its lane, a query is refused as soon as every member that is heard has said that it cannot tell. If no member is heard, only 256 may wait, and the rest are refused at once.
So they do not hold up their streams.

## In detail: memory, and the choice of a lane

Every unanswered request counts as memory. A stream may hold as much as is still free, and a client four times that.

A payment goes to the lane of its home, so at the home's leader a Commit changes no thread. A slot that gets 16 payments in a row, as from a chain, is validated on the next lane, so that two lanes share its work.
