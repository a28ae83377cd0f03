# A node that recovers from retries by itself

- **Decision:** A node is patient with a queue until it is plainly too old, and only then keeps it short. A stream that is being refused is
  read at most six times as fast as it is served. Look-ups have their own queue, and are never shed.
- **Status:** In use. It replaces the rules on refusing in [admission.md](admission.md), and completes [flow.md](flow.md).
- **Key figure:** After 3 s of starvation, clients that resend everything had a normal p99 in 7 s on a quiet machine. On a noisy one it took over 16 s.
- **What lost:** Reading a stream only as fast as it is served, refusing on arrival after 100 ms, and dropping a flood's backlog.

## The problem

At 3d41e86, a queue of 100 ms was enough for a refusal, and any burst counted as a flood. Our machines often stall for that long. A refused
client sent its whole backlog again, and the node read all of it in order to refuse it. Offered 300,000 a second, six nodes made 71 to 97
million refusals in 20 s, and accepted 150,000 to 200,000 a second. A stall of 3 s at 200,000 had not passed 17 s later. Status queries were
refused along with the payments.

## How fast to read

A prototype stopped reading a stream that had 256 requests queued. It accepted 246,000 to 261,000 of those 300,000, but other
clients' p99 in `overload` went from 252 ms to 2.9 s. We think that the reason is this. The fair queue gives a flood a smaller share because it offers more than it is served,
and a stream that is read only as fast as it is served never does. A client that needs half of the node then looks exactly like one that wants
five times as much.

So we bound the ratio instead of removing it. Six is above the four at which the smaller share stops shrinking, and five refusals cost about
a twentieth of a payment. We measured no other value. The rule lives in the API and looks only at a stream's answers, so it covers every cause of refusal, rate limits included.

In the model, look-ups at first earned as much reading as payments. With 40 streams it then did 89.6% of its capacity, since cheap look-ups
paid for six refusals each. They now earn two.

## When to refuse

| | surge: other clients' p99, ms | p99 of a `retry`, ms | accepted, of the stated capacity |
| --- | --- | --- | --- |
| before (a7a23dc) | 94 | 90 | 1.79 |
| wait up to 1 s, then drop all that is older than 50 ms | 115 | 942 | 1.89 |
| **serve what was queued, and refuse only new payments early** | 96 | 856 | 1.74 |

These are single runs of `tollgate-chaos --scenario overload --capacity 58800 --seconds 9` on a 32-core machine. We blamed the 942 ms on the backlog that is dropped when a
flood begins, but serving it hardly helped. **So the aim of 100 ms for a `retry` was met before, and is now missed.** Some of that is the price of patience.

A stall had a second way to cause refusals. A validator called a shard slow after one period of 200 ms in which its writes had been slow, which one stall is enough for, at either end.
It now takes three periods in a row.

With `gateways` at 15,000 a second on three nodes of a busy machine, we stopped one node five times, for 50 to 300 ms. 3d41e86 refused 2,833 requests, and
this version none. At 75,000, which was about nine tenths of what that machine could do, it refused 106,057, and p99 reached 6 s.

## The storm

These are single runs of `tollgate-chaos --scenario retry-storm`, with the overload cut to 15 s. The second was given the first one's capacity, but its host
withheld thirty times as much CPU time. So its four fifths were nearer nine tenths, at which even a perfect node needs 27 s for a backlog of 3 s.

| | capacity | normal after, with the SDK | with clients that resend | accepted at twice the capacity | status queries refused |
| --- | --- | --- | --- | --- | --- |
| the second row above | 98,282, by search | 4 s | 7 s | 1.28 | 316 |
| the third, with memory kept for look-ups | 98,000, as given | 5 s | over 16 s, and falling | 0.90 | 0 |

The noise may not be the whole difference, since the versions differ too.

## What was deleted

Refusing on arrival, its shorter limit after a refusal, the cause `delay`, and the retry delay that grew with the overload. Clients that ignore the rules ignored that delay
too, and the SDK now keeps a window. The rules moved to `core/flow`, whose test runs them in a model of one node.

## What is left

- A flood of single calls is still not recognised, since each call is a stream of its own.
- A look-up that its shard has not answered in 3 s is still told `overloaded`.
- Backpressure still lasts 20 ms, which [flow.md](flow.md) found wrong in both directions.
