# Links between nodes

Subject: Packets and links

- **Decision:** Nodes use P-256 certificates, dial four peers at a time, probe relays from end to end, and accept both links when dials
  cross.
- **Status:** In use, except that a certificate is now [bound to its node's ID](node-certificates.md).
- **Key figure:** With P-384 keys, 64 nodes on four cores had 12 to 27 of their 63 links after six seconds. With P-256 they had all.
- **What lost:** The library's default key, pings to detect a dead link, and refusing one of two crossed dials.

## Background

Figures are from the mesh's `cost` example (see [flush-policy.md](flush-policy.md)), on a busy machine.
Commits d2fc779 and e1571f0 build only with `crates/server/mesh/src/lifecycle.rs` from b9829c1: it was left out by mistake.

## Dials that never finished

64 nodes held to four cores, at a mere 500 requests a second each, had 12 to 27 of their 63 links after
six seconds, and a round trip took two (commit 6140de3). We first blamed the other work on the machine,
then our own 2 s limit on a handshake, and were about to ration dials. A profile put about 80% of the time
in P-384 arithmetic: that is rcgen's default key, and we had assumed P-256. Naming P-256 (d2fc779) gave
all 63 links, no drops and a p50 of 0.1 ms.

On two cores the same 64 nodes still had not formed after six seconds, because a handshake that times out is
wasted work. So dials were rationed after all, four at a time (5fa48fe). Many nodes on one machine should also set
`routing = "grid"`.

## The grid that became a full mesh

On the grid, two nodes have two possible relays, which we call *corners*. A relay is tested with a probe that the far end *echoes*.

In the same test the grid ended with 58 to 74 links a node where it needs 14. Its first handshakes took
longer than the wait for an echo, so both corners looked dead, and every node dialled every other, which
made handshakes slower still. So a first corner that had never echoed got two seconds before a direct
link was tried; the second corner was still tried after 200 ms. Three runs each, alternating:

| commit | links a node | round trip p99, ms |
| --- | --- | --- |
| d2fc779 | 58–74 | 29–3,310 |
| e1571f0 | 14 | 1.7–2.5 |

Since 5fa48fe the wait before a direct link also follows how long echoes have lately taken, from 200 ms to 4 s.

## Noticing death

- **A relay** is probed end to end, every 100 ms while messages take it, and avoided after 200 ms without
  an echo. Reports from the relay would be fewer frames, but a paused relay makes none. With the first or
  the second hop silenced by a proxy, messages arrived again after 247 to 318 ms (six trials).
- **A link** is closed when a write is followed by silence: after 1.53 to 1.74 s in six trials. We chose
  against pings, which queue behind a long message or a full inbox and so would close a link that is only slow. The
  receiver says "heard" instead, and only when it has had nothing else to say for a while. On the grid, where
  echoes are slow, it now waits longer (6f7d476).

## Crossed dials

The usual rule, that the lower ID refuses the other's dial while its own is under way, would lock out a
node whenever the lower one's dials are the ones that fail. So both links are accepted and read, both ends
write to the lower ID's, and the other closes when idle.

## Holding a sender back

A queue bounded by count does not bound messages of 8 MiB, and a callback that may refuse needs a way to
be resumed. So a payload holds its share of a 64 MiB inbox until it is dropped, and links are not read
while the inbox is full. The price is that one stalled lane holds back the messages of all.

## Reading 64 KiB at a time

rustls asks its socket for 4 KiB at a time, and we expected the system calls to matter. With 512-byte
messages at 100,000 requests a second a node, reads of 64 KiB cost 1.36–1.63 µs a message and reads of
4 KiB 1.52–1.74 (three runs each). That is a tenth at best, and within the noise.

## Certificates

Nodes do not check each other's host names, only that the cluster's authority signed a node certificate:
the way to a peer may lead through proxies, and a joining node has no ID yet. That is enough because the
authority signs nothing else. (That was a wrong guess: see [node-certificates.md](node-certificates.md).) Revocation is a plain list of names and serials rather than a signed CRL,
which would need the authority's key at hand, and it also closes links that are already open.

## Three tests that were wrong

Running six to ten copies of the mesh's tests at once on two cores broke three of them. Each time we
suspected the mesh, and each time the fault was in the test:

- A stalled receiver lost its link in 73 of 80 runs. The counters showed that it had said "heard" three
  times, and that none had arrived: our proxy copied both directions in one task, and the busy one starved
  the other. With a task for each, the test passed 80 of 80.
- The dials that were meant to cross did not, when one side's host name look-up was slow.
- A node that was meant to move was now and then given the port that it had just freed.

## In detail: packets and links

Two nodes that talk share one mutually authenticated TLS link for all their shards. Packets leave in **rounds**, one to each link that has
messages. A node [sends at most](../../crates/server/mesh/src/pacer.rs) 3,000 packets a second (`mesh.packets_per_s`). After a round of 15 packets it waits 5 ms before the next, and it never
waits for more than 10 ms. A round also costs 16 times its turn, up to 8 ms, and at least 4 ms if it makes entries. A quiet node has 10 ms of credit,
and so sends at once, while a busy one makes larger batches. With packets to spare, a node sends replies as soon as their entry commits.
The busy nodes of a large grid keep to [a timetable](timetable.md) instead.

While a link cannot take what is written to it, messages wait in a [fair queue](../../crates/core/flow/src/link_queue.rs), and the kernel holds only 32 KiB that it has not sent. New payments, Commits,
look-ups, probes, the writes that end claims, and each shard's replication have queues of their own, which share the link equally. Payments and probes are dropped after 500 ms, since their senders repeat them.

In a large cluster the nodes can be arranged in a **grid**. A request then goes through a relay that shares a row with one end and a
column with the other, so a node has about 2√N busy links instead of N. Relays store nothing, since the protocol already tolerates lost,
duplicated and reordered messages. There are two possible relays. A sender probes the path in use every 100 ms, and leaves it after 200 ms
without an echo, or if its relay is [clearly the slower](../../docs/overload.md#slow-machines).

Until its other end has proved a certificate, a connection stays on [a thread of its own](../../crates/server/mesh/src/port.rs), which carries no messages. The certificate
must be signed by the authority itself, and any others that come with it are ignored. Nodes put a **pass** in their ClientHello: a secret that they all have in `node.key`.
Connections without it get 50 handshakes a second in all, and cannot push out one with it. The pass proves nothing, and is not encrypted. Somebody who has overheard it
can keep that one thread busy, and so delay new links, but not those that are up.

Both ends of a link check that the other's certificate has the name that the directory recorded for its node ID. An ID that is newer
than a node's view of the directory is trusted until the view includes it. Relayed messages carry no such proof, so the messages of Raft
and of the directory are dropped unless they arrive directly.
