# When to flush, and when to relay

Subject: Packets and links

- **Decision:** A link sends at once until its node has used a budget of packets, and then batches. A large cluster sends requests through a
  grid of relays.
- **Status:** In use, with a budget of 3,000 packets a second, which replication and requests now spend in [common rounds](rounds.md).
- **Key figure:** At 64 nodes the grid cut the CPU for a message from 15.5 to 6.4 µs.
- **What lost:** Always flushing at once, a fixed flush interval, and direct links at every size.

## Background

All figures are from `cargo run --release -p tollgate-mesh --example cost`: N nodes in one process on
loopback, each sending 128-byte requests to random others and echoing theirs. CPU is the whole process's,
per message delivered. The 32-core machine was busy with builds throughout. Loopback packets are cheaper
than a real network's, so the savings here should be on the low side.

## The problem

On two-core machines an unbatched request and reply had cost 206 µs of CPU, and a well batched one 2.6.
But a payment crosses many links in a row, so a fixed flush interval would be paid many times over even
by an idle cluster.

## A budget, against flushing at once

Commit 6140de3, six nodes. "At once" is the same code with `--packets-per-s 100000000`.

| requests/s a node | policy | packets/s a node | CPU µs a message | round trip p50, ms |
| --- | --- | --- | --- | --- |
| 1,000 | budget | 1,946 | 57 | 0.1 |
| 20,000 | at once (4 runs) | 7,500–8,500 | 6.8–7.7 | 0.2–0.3 |
| 20,000 | budget (4 runs) | 3,000 | 3.6–4.2 | 2.1–2.2 |
| 300,000 | budget | 3,008 | 0.49 | 2.3 |

The example sends in bursts a millisecond apart, which already batches, and so flatters "at once". The
budget still halves the CPU, for 2 ms a round trip, and costs nothing until it is spent. We kept it.

The default was then 6,000 packets a second, half for replication and half for requests (the example uses only
the second half). Two accounts were the simplest way to keep a hundred request links from delaying two
replication links. Neither borrows from the other. The 6,000 was a guess from the price of a packet on small
machines. [Measuring there](many-small-machines.md) halved it: the default is now 3,000 (e3b8d19).

No wait was longer than about 5 ms, so the budget broke at about 15 busy request links. Then the grid helps.
The longest wait now grows from 4 to 10 ms with the number of busy links.

## Direct links against the grid

Commit 6140de3, one run each, at the quietest moment that we had.

| nodes | requests/s a node | routing | links | packets/s a node | CPU µs a message | p50 / p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 16 | 20,000 | direct | 15 | 3,000 | 3.8 | 5.4 / 9.9 |
| 16 | 20,000 | grid | 6 | 3,000 | 3.8 | 3.9 / 8.2 |
| 64 | 10,000 | direct | 63 | 9,743 | 15.5 | 5.8 / 10.9 |
| 64 | 10,000 | grid | 14 | 3,077 | 6.4 | 10.1 / 18.2 |
| 64 | 10,000 | auto (chose the grid) | 63, most idle | 3,073 | 6.4 | 10.0 / 18.0 |

We expected the second hop to cost time at every size. At 16 nodes it saved some: with the same budget,
six links get their turn much more often than fifteen.

With every core taken (commit e1571f0, three runs each at 64 nodes) the CPU gap nearly closed, 4.9–6.7 µs
against 4.5–4.6, since a starved node batches whether it means to or not. Direct links paid in time
instead: p50 12–28 ms against 11.

`auto` counts the packets that direct links need in 5 ms rounds, whichever way it is sending. It turns to
the grid when that is a quarter more than both the budget and an estimate of the grid's packets, and back
when it is less than either. The rule comes from this arithmetic and these loopback runs, not from
separate machines.

## The runtime

With a two-worker tokio runtime a node in place of a single-threaded one, a message cost 4.5–5.4 µs
against 3.6–4.2 (six nodes, 20,000 a second, three runs each, alternating). The mesh is cheapest on one
thread. For the same reason one task writes to all due links, rather than waking a task for each; we did
not build the other way.
