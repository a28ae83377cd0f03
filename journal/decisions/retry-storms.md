# A node that recovers from retries by itself

Subject: Overload and slow machines

- **Decision:** A node is patient with a queue until it is plainly too old, and only then keeps it short. A stream that is being refused is
  read at most eight times as fast as it is served. Look-ups have their own queue, and are never shed.
- **Status:** In use. It replaces the rules on refusing in [admission.md](admission.md), and completes [flow.md](flow.md). The ratio of eight now paces refusals, and [no longer reading](../open-bugs/stale-copies-pile-up.md).
- **Key figure:** After 3 s of starvation, clients that resend everything had a normal p99 in 6 s. Offered three times its capacity, a cluster refused within 61 ms at p99 in ten runs of eleven.
- **What lost:** Reading a stream only as fast as it is served, refusing on arrival after 100 ms, and dropping a flood's backlog or refusing it for backpressure.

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
a twentieth of a payment. It has since become [eight](#late-refusals). The rule lives in the API and looks only at a stream's answers, so it covers every cause of refusal, rate limits included.

In the model, look-ups at first earned as much reading as payments. With 40 streams it then did 89.6% of its capacity, since cheap look-ups
paid for six refusals each. They now earn two.

## When to refuse

| | surge: other clients' p99, ms | p99 of a `retry`, ms | accepted, of the stated capacity |
| --- | --- | --- | --- |
| before (a7a23dc) | 94 | 90 | 1.79 |
| wait up to 1 s, then drop all that is older than 50 ms | 115 | 942 | 1.89 |
| **serve what was queued, and refuse only new payments early** | 96 | 856 | 1.74 |

These are single runs of `tollgate-chaos --scenario overload --capacity 58800 --seconds 9` on a 32-core machine. We blamed the 942 ms on the backlog that is dropped when a
flood begins, but serving it hardly helped. **So the aim of 100 ms for a `retry` was met before, and this version missed it.** We took that for the price of patience, [wrongly](#late-refusals).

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

## Late refusals

A `retry` should be prompt, and a flood should wait in its own socket. These seem to conflict, since a client's clock also runs while its request lies unread.
They conflict only beyond the ratio at which a stream is read. At three times the capacity, a flood offers 2.5 and is served at least 0.4, so 9e1e27d raised that ratio from six
to eight, and the credit from 2,048 requests to 8,192. A client that resends everything exceeds any ratio, and its refusals do come late. A batch that has been read no longer waits for credit.

We first suspected the socket, but most late refusals had another cause. The backlog that a flood had queued was not dropped, but it left the queue as part of a flood, and so was
refused for backpressure after its long wait. It is now exempt. One estimate of the newest payment's wait also replaced two fixed limits, which keeps that backlog within 600 ms of work.

These are single runs of `overload --seconds 9` on a quiet 32-core EPYC, with 9e1e27d and temporary settings, before lanes took fewer turns.

| | `--capacity` | p99 of a `retry`, ms | other clients' p99, ms | accepted, of that capacity |
| --- | --- | --- | --- | --- |
| the backlog is refused for backpressure | 58,800 | 324 | 61 | 2.03 |
| **it is exempt**, two runs | 58,800 | 59, 56 | 109, 63 | 1.84, 2.19 |
| the same, nearer the true capacity | 95,000 | 57 | 65 | 1.28 |
| the same, with a patience of 300 ms | 95,000 | 57 | 64 | 1.22 |
| exempt, with the lanes of 12c87df | 58,800 | 56 | 110 | 2.05 |

The exemption has a price: backpressure protects nobody for the first second or two of a surge, and those seconds were the worst in both runs that missed 100 ms.

The lanes of 12c87df also let 256 requests wait in a mailbox, where 128 did. These are three runs of each at 930f6b6, in turns, with `--capacity 58800`.

| requests in a mailbox | other clients' p99, ms | p99 of a `retry`, ms | accepted, of that capacity |
| --- | --- | --- | --- |
| 256 | 146, 103, 107 | 61, 56, **754** | 1.81, 1.84, 2.07 |
| 128 | 83, 80, 84 | 56, 56, 56 | 1.67, 1.87, 1.82 |

So with 256 the aim for other clients is missed, and 0fb4978 went back to 128. We did not find the cause of the 754 ms. A backlog that outlasts a second, or meets a slow shard, is still refused late.

The storm was run again too, at the capacity that its search found. With the overload cut to 10 s, p99 was normal after 8 s with the SDK and **11 s** with clients that resend. That cluster accepted only 1.08 times
the stated capacity, at which a perfect node needs about 8 s. With the lanes of 12c87df and the whole minute, both took 6 s, 1.07 was accepted, and no status query was refused.

To see what refusals cost, we stalled a fresh cluster at `--capacity 104000`, once for each row.

| | normal after, s | retries for each payment |
| --- | --- | --- |
| the SDK | 4 | 0.01 |
| **clients that resend** | 6 | 1.08 |
| the same, read only twice as fast as served | 5 | 0.34 |
| the same, with backpressure for 5 ms, or none | 5, 5 | 1.02, 0.98 |

So such clients cost 2 to 3 s. Reading less would save one, and make every refusal in a surge late. Backpressure of 5 ms also saved one in the whole scenario, on a quieter host. We kept 20 ms,
because these nodes were all equally quick, and [flow.md](flow.md) found even 20 ms too short for a slow one.

## What was deleted

Refusing on arrival, its shorter limit after a refusal, the cause `delay`, and the retry delay that grew with the overload. Clients that ignore the rules ignored that delay
too, and the SDK now keeps a window. The rules moved to `core/flow`, whose test runs them in a model of one node.

## Single calls

Each call used to be a stream of its own, so no number of them was a flood, and 3,000 of them had 3,000 turns for each turn of the same client's burst. A client's single calls now share one
queue, and their answers are sorted back by tag. A unit test of admission shows the equal shares and the refusal. We have not measured it on a cluster.

An HTTP batch stays a stream of its own. In the shared queue it would be refused along with the flood, and the Python SDK has no other way to send a burst.

## What is left

- A flood of small HTTP batches is still not recognised, since each is a stream of its own.
- A look-up that its shard has not answered in 3 s is still told `overloaded`.
- Backpressure still lasts 20 ms, which [flow.md](flow.md) found wrong in both directions.
