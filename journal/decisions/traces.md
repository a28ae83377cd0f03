# Making a slow payment explain itself

Subject: Speed

- **Decision:** A payment's ID decides whether it is traced, each span lies on one node's clock, and nothing is added to messages or log entries.
- **Status:** In use since 1886ec0, for one payment in 1,024.
- **Key figure:** On 63 machines, the two hops between validator and leader take 23 ms of a median payment's 50, and 63 ms of the slowest's 133.
- **What lost:** A trace context on the wire, estimating the offsets between clocks, and `tracing` spans. None was built.

## The problem

On 63 machines we knew a payment's total latency, and three histograms on the node that took it. Nearly all the time was in the one named
`ledger`, which covers two hops, two rounds of Raft and six syncs. [The last search for the tail](../retired/slow-machines.md) tried six remedies by guess before it
found the cause.

## The design

**Sampling by ID.** The usual way is to carry a trace context with each request. Here a request ends in a log entry with hundreds of others,
and a follower sees only that entry, so the context would have had to go into the log. Instead four bytes of the payment's digest decide, and
the ID of a call's span is a hash of its ticket and coin. Every node works out both alone. The price is that a client can choose IDs that are
traced, so every table and the export have fixed bounds.

**No two clocks are compared.** A hop is what the caller waited, less what the callee spent. That gives the sum of both directions
exactly, at any skew. Estimating offsets would tell the directions apart, but only to within the asymmetry of the quickest round trip.

**Few marks.** The lane watches the messages that enter and leave it, and a replica remembers when its unapplied entries were appended and
synced. The node adds two times, for its admission queue. Spans are plain values that the lane returns, as it does its other effects. `tracing` spans would
have read the clock inside the core, and they follow a thread or a task, while a payment here is a row in a batch.

**`bench` asks afterwards.** Probes during a run were once part of its tail, so nodes keep their recent spans and `bench` fetches them after the window.
It ranks payments by the latency that it saw itself, since a payment that was refused ten times looks quick to the node that accepted it.

## What it costs

In a profile of `bench --nodes 3 --coins 300000 --rate 20000 --seconds 8`, the tracer's functions had 0.4% of the samples. That leaves
out what the compiler inlined, such as the comparison for each write that is applied.

## What it showed first

`retail` for 10 s, one run each, at a0f05a5. The servers were two-core virtual machines (AMD EPYC with IFMA) whose network is a tunnel on their own cores,
and the archive discarded what it encoded. The figures are mean milliseconds.

| | 63 machines, 270,000 a second: median | slowest 1% | 15 machines, 90,000 a second: median | slowest 1% |
| --- | --- | --- | --- | --- |
| client and API | 5.8 | 14.9 | 5.2 | 10.1 |
| admission, signatures, validator | 4.1 | 16.1 | 3.5 | 37.1 |
| **hops to leaders and back** | **23.4** | **63.4** | **13.6** | **44.3** |
| leaders' queues | 0.9 | 9.2 | 0.8 | 11.3 |
| syncs | 9.9 | 16.1 | 9.6 | 20.8 |
| replication | 6.1 | 12.3 | 5.5 | 11.9 |
| in all | 50.1 | 132.6 | 38.2 | 136.9 |

A request's hop and its reply take 15 ms on 63 machines, while Raft's own round trip takes 4. From 15 machines to 63, hardly anything else grows in the median.
Requests wait for the [packet budget](flush-policy.md) and may take a relay, so that is where to look first. The traces do not say which of the two it is.

## What it cannot show

- A hop is one figure. The outbox, the wire, a relay and the receiver's mailbox are not told apart.
- Times are those of a lane's turns, so the work within a turn is counted in the stage that follows it.
- A sync includes the wait for the log's thread, and for the lane to hear of it.
- Status queries, Settles and submissions that are refused before a lane has them leave no spans.

## In detail: the stages that `bench` prints

| stage | what it holds |
| --- | --- |
| `client` | The generator's batching and lag, the public API in both directions, retries, and waiting for a parent's ack. |
| `admission`, `signatures`, `validator` | The queues and work of the node that took the payment. |
| `claim_hop`, `commit_hop` | The trip to the shard's leader and back, including the time until a packet leaves and until the receiving lane handles it. Of several claims, the slowest counts. For an offered payment `claim_hop` is a single hop, since the grant goes straight to the home. |
| `claim_queue`, `commit_queue` | At the leader, until the write is in a log entry. |
| `claim_sync`, `commit_sync` | The slower of the leader's sync and the quickest follower's. |
| `claim_replication`, `commit_replication` | The rest of the time until the leader replies: the trip to a follower and back, waiting behind earlier entries, and the witnesses' round trip and sync. |
| `contention`, `unexplained` | `contention` is time in dry runs and Aborts. `unexplained` is time in calls for which the leader's spans were not found. |

No figure compares two machines' clocks. A payment with every input at home counts as zero in the claim stages, and one that was never
accepted is left out. `merge` pools each part's median and slowest payments.
