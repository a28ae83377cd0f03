# Clients that do not make trouble worse

Subject: Overload and slow machines

- **Decision:** A client balances over a few endpoints, keeps a window at each, and pays for retries from a budget. The SDK, the generator and `import`
  share that code. [The protocol](../../docs/protocol.md#rules-for-clients) has the rules.
- **Status:** In use. The constants were reasoned, and none has been tuned.
- **Key figure:** Offered 350,000 a second, six nodes accept 220,000 where they accepted 176,000, with 1.9 million refusals where there were 30 million.
- **What lost:** Keeping to one endpoint, routing to homes, one window for the whole client, and a second client for bulk work.

## The problem, and why we missed it

At 500,000 a second on 63 two-core machines, 3d41e86 had a p99 of 1.9 to 4.6 s, against 145 to 175 ms for e2d949f in turns on the same machines. The servers spent
the same CPU on a payment. A client that was told `overloaded` stayed at that node, and sent its whole backlog again after each delay. So one slow machine of 63 was enough.

We had caused this ourselves. The generator of e2d949f avoided slow endpoints, and the SDK did not. To make the benchmark honest, we [took that out of the
generator](../retired/validation-at-the-home.md), when we should have put it into the SDK. We believed it to be worth about 10 ms of p99. The runs in that entry were
short, and compared two routings of the new version with each other and never with the old version. The scenario `overload` could not show a storm of retries
either, because there a retry takes the place of a new payment.

A prototype that only gave each batch to the endpoint with the least latency times open requests brought 3d41e86 level again: 194 and 223 ms, against 223 and 238.
Another, with only a window, recovered 8 to 9 s after a stall of 3 s, from which 3d41e86 had not recovered after 17 s.

## Choices

Only the whole was measured. These options were weighed and not built, unless it says otherwise.

| question | we chose | and not | because |
| --- | --- | --- | --- |
| Which client survives? | The table of calls from `bulk`, moved into the SDK, with `Client` as a task on top | A future for each call | The generator needs hundreds of thousands of calls a second from a few cores. |
| How many windows? | One for each endpoint | One for the client, as in the prototype | One slow node would shrink what goes to all the others. |
| What cuts a window? | A refusal that the node says is its own | Every `overloaded` | One slow shard would close the window for payments to all others. |
| When does a request stop counting? | When one that was sent 200 ms later is answered | After a fixed time | In a stall every request grows old, and the window would let the backlog out. |
| What pays for a retry? | Final answers, and twice over if they answer retries | A share of what is sent | After an election the client must be able to resend thousands at once, but only once they succeed. |
| What replaces a slow endpoint? | A stand-in, for 30 s | Another one, for good | Clients that began evenly spread would drift to a random spread. |
| How is a dead machine noticed? | 100 ms of silence, then a `GetLedger` that takes 150 ms | Silence alone | A live node is silent for up to 2 s while a payment waits for its parent. |
| Which links does the generator keep? | Three to each node, divided evenly among all threads | Every thread to every node, as before | A node answers each link in packets of its own. With 16 threads that is five times the links. |

A frozen endpoint is left after 0.26 s (`an_endpoint_that_freezes_is_left_before_patience_runs_out`), where the limits used to add up to a second.

Routing to homes is deleted: it [was slower on a busy cluster](../retired/validation-at-the-home.md), and it cannot avoid a slow node. `GetLeaders` stays, for readers of the feed.

The fault tests keep the old behaviour, as `Policy::InTurn`. They want load on a node as soon as it is back, and a node must survive clients that spare it nothing.

## What we measured

Six nodes and the generator on one quiet 32-core EPYC without IFMA, with an archive that discards. These are probes: one run of each, in turns, of 6 to 22 s.
The command is `tollgate bench --nodes 6 --threads 8 --coins 4000000 --discard-archive --warm-up 2`, with 2 million coins for `gateways`. The stall is 128 busy loops for 3 s.

| offered a second | 3d41e86: accepted, p99, refusals, generator's cores | 96744b9 |
| --- | --- | --- |
| 50,000 | 50,000, 26 ms, none, 2.0 | 50,000, 26 ms, none, 1.8 |
| 200,000 | 200,000, 189 ms, 18,000, 3.2 | 200,000, 71 ms, none, 3.0 |
| 350,000 | 176,000, 11 s, 30 million, 6.4 | 220,000, 7 s, 1.9 million, 4.5 |
| 200,000, with a stall | 133,000, 22 s, 52 million, 5.0 | 191,000, 9 s, 2.3 million, 3.1 |
| 100,000 of `gateways` | 100,000, 43 ms, none, 4.6 | 100,000, 48 ms, none, 5.2 |

96744b9 also has other changes to the nodes, among them their measure of slowness. The host withheld much CPU from the stalled run of 3d41e86, which was behind even before
the stall. After its stall, 96744b9 accepted about 225,000 a second. That leaves 25,000 a second for a backlog of 500,000, so it had not caught up when the run ended 15 s later.

At 7c8fdda, on the same kind of machine, two runs of each:

| trial | result |
| --- | --- |
| The same stall at 170,000 a second, about four fifths of capacity | p99 was back at 45 ms or less 6 and 7 s after it. The slowest payment took 6.8 and 10.2 s. |
| 350,000 a second for 10 s | 216,000 and 207,000 accepted. |
| One node frozen for 3 s at 100,000 a second | p99 of that second was 762 and 791 ms, and normal in the next. The slowest payment took 3.4 and 4.1 s. |

That last tail belongs to rivals. A rival cannot be decided while a claim of the frozen validator holds its coin, and that claim is resolved only after 3 s. At 15,000 a second on a shared
machine, the slowest payment took 0.75 and 0.77 s in a workload with no rivals, and 3.3 and 3.8 s in one with 2%.

`tollgate-chaos --scenario retry-storm --seconds 30` at c5cc467, once, on six shared cores, found a capacity of 56,000. The SDK's clients were back to normal after 3 s, with 0.1 retries for each payment.
Offered twice the capacity, the cluster accepted 110% of it. Clients that resend everything caused 2.6 retries for each payment and were only just back to normal when the watch ended, and status queries were
refused beside payments. Those two aims need changes to the node's admission.

In lasting overload, a few payments wait far longer than the rest. We suspect the rule that retries with the fewest failures go first, and have not tested that.

## Wrong guesses

- **A link that is slow to open leads to a dead machine.** At first a client opened another link beside any that took 250 ms. But a node gives handshakes only a quarter of a core. When
  500 gateways connected at once on a busy machine, each slow handshake seems to have caused more, and the median payment took 5 s. A client now does this only while it has no
  link at all, and waits longer each time. The median in the same test was then 0.17 s.
- **One window can serve payments and look-ups.** Once nodes served look-ups first, their quick answers would have widened the window and made queued payments count as overtaken.
  We saw this by reading, and gave each kind its own window in 35d541d.

## In detail: rules for clients

A client that stays with a slow node, or sends its whole backlog again after every refusal, turns a brief stall into a long one. Every SDK should
follow these rules. No answer depends on them, so a client that sends a few payments a second needs only the last two. The numbers are the Rust
SDK's, whose code is in [`dispatch`](../../crates/tools/client/src/dispatch/mod.rs).

1. **Use a few endpoints.** Draw three at random from your list, from different zones if you know them. Both SDKs read a zone from the end of a
   URL, as in `https://pay.example.com:7400#east`. Unless you route or are [light](small-clients.md#in-detail), every 10 s set the slowest aside for 30 s if it is twice as slow as the quickest. One time in six, do so anyway,
   in case all three are slow.
2. **Give each batch to the endpoint with the least latency times open requests,** unless you are light. Count 256 more requests than are open. Average the latency over the last 100 ms of final answers, and add four times
   the node's `slowness_us`. Forget it over a few seconds, so that an endpoint that was slow is tried again. A refusal is quick, so never count it as
   latency. After a refusal with `elsewhere`, make that endpoint the last choice for half a second.
3. **Keep a window for each endpoint,** and hold the other requests yourself, in order. Look-ups have a window of their own, and never wait behind payments.
   - It starts at 1,024 open requests. While it is half full or more, each final answer adds a place, unless it took 150 ms longer than the quickest.
     After the first cut, a place takes 16 answers.
   - `rate_limited`, `not_validating`, `shutting_down`, or `overloaded` with `elsewhere`, cuts it by a fifth, or by up to half if it was not full. Cut at most once in 100 ms, and leave the places of
     refused requests empty for that long.
   - No other code cuts it. `overloaded` without `elsewhere` concerns one shard, and the other shards can still take payments.
   - A request that waits for a silent shard must not fill it. Stop counting a request when one that was sent 200 ms later has its answer, and let 16 requests pass a
     window that has been shut for 200 ms.
4. **Keep retries a small share of what you send.** Each retry is paid for from a budget of at most 2,048. A final answer adds a fifth of a retry, or four if it answers
   a retry, and each second adds 100. Send in turn the retry that has failed least often, and [the oldest](lines.md).
5. **Gather requests when you are busy.** After a batch, wait for an eighth of your usual latency, and 8 ms at most, before the next. A packet costs a small node more than a payment does.
6. **Wait before you retry.** Wait for the delay that you were given, or for a pause that doubles from 5 to 500 ms if that is longer, and add up to half at random.
   With `elsewhere`, the delay does not apply to an endpoint that has not refused you lately. If a request has failed at as many endpoints as you use, and not for overload,
   set the last one aside for 5 s, but no more than two endpoints a second, since the fault may lie with a shard. Do that at once after `not_validating` or `shutting_down`.
7. **Leave a dead endpoint quickly.** A machine that loses power resets no connection. When a node owes answers and has been silent for 100 ms, send it `GetLedger`
   or `GET /v1/ledger`, which a live node answers at once. If that takes more than 150 ms and two round trips, send its open requests elsewhere and set it aside for 5 s,
   but only once a link to another endpoint is up. Do the same at once after a broken connection, or when a request has had no answer for four seconds. The Rust SDK waits 32 s instead while the node answers others.

Balancing can bring a child to the cluster before its parent. That is safe, but a long [chain](../../docs/protocol.md#chains) is quickest in order on one stream, as `sweep` sends it.

The Python SDK makes one HTTP call for each request or batch, and counts those, of both kinds together. Its windows start at 64, and its budget holds 64 and gains 20 a second. A call stops counting after half a
second. HTTP has no `slowness_us`, and `submit_all` takes the place of gathering. It does not route.
