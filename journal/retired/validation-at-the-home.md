# Validating a payment at its home

- **Decision:** Clients keep to one endpoint by default. Sending each payment to the leader of its home is an option of both clients.
- **Status:** Superseded. [Clients now balance](../decisions/balancing-clients.md), and routing to homes is deleted. Each case below was run once, for 10 s.
- **Key figure:** It removes a hop of 15 ms on 63 machines at 270,000 a second, and the median still rises, from 50 ms to 61.
- **What lost:** Routing to homes as the default, and a generator that prefers quick endpoints.

## First, an honest generator

`bench` sent each batch to the endpoint that answered most quickly, which [had been worth about 10 ms of p99](slow-machines.md). Neither client does that, so no
application would have seen those figures. Since c5a7e2f the generator plays a number of clients, each with the Rust client's own `Router`. We deleted its
estimate of delays and its own list of endpoints to avoid. **Figures from before that commit were taken with the cleverer routing.**

The fault tests and `import` still send to each endpoint in turn. A real client never returns to a node that it has left, and a fault test wants load on a node that is back.

The same commit added `gateways`. Its 500 weights span a factor of 100. We first thought of Zipf's law, but its heaviest client would send 15% of
the load down one connection, which is nine two-core machines' share of it on 63. The present heaviest sends 0.9%.

## The design

The Commit goes from the validator to the home's leader and back. If the client sends the payment to that leader, the hop stays inside one node. So a client
fetches the list of leaders once a second, and uses it as a hint. It ignores a leader that is not among its endpoints, and one that has failed in the last 5 s.
Any node still takes any payment.

The price is that one batch becomes one for each leader, and one connection likewise.

## What we measured

All runs are of a0f05a5, each on a new cluster, with the two routings in turn. The servers were two-core virtual machines (AMD EPYC with IFMA) whose network is a tunnel
on their own cores, with TLS, and with an archive that discards. "One" is six nodes and the load on one eight-core machine. One token served all 500 gateways, so
the build's limits on one client's connections and streams were raised. `results/machines/routing.csv` has the rest.

| machines | workload, a second | one endpoint: p50, p99 ms | to homes: p50, p99 ms |
| --- | --- | --- | --- |
| one | `retail`, 30,000 | 15.8, 193 | 13.6, 152 |
| one | `gateways`, 30,000 | 23.2, 287 | 19.7, 260 |
| 15 | `retail`, 90,000 | 38.7, 110 | 38.9, 124 |
| 15 | `gateways`, 90,000 | 98, 3,146 | fell behind: 126,000 waiting after 10 s |
| 63 | `retail`, 270,000 | 50.4, 115 | 61.4, and 2% unanswered 2 s after the window |
| 63 | `gateways`, 270,000 | 71, 2,441 | fell behind: 622,000 waiting after 10 s |

The [traces](../decisions/traces.md) of the median `retail` payment show where the saved time went:

| ms | 15: one endpoint | to homes | 63: one endpoint | to homes |
| --- | --- | --- | --- | --- |
| the Commit's hop | 9.3 | 0.0 | 15.4 | 0.7 |
| client and API | 5.2 | 8.8 | 5.8 | 15.3 |
| admission, signatures, validator | 3.5 | 4.5 | 4.1 | 9.1 |
| claims | 9.6 | 11.6 | 14.1 | 21.2 |
| the Commit in the log | 10.6 | 13.5 | 10.8 | 13.1 |
| TCP segments from the load machines, a payment (with the tunnel's own) | 1.0 | 1.7 | 1.9 | 2.6 |
| packets between nodes, a payment | 0.44 | 0.42 | 0.78 | 0.66 |

- **The hop goes, and every other stage grows.** The clients send more packets, while the nodes send hardly fewer, since Claims and Settles still use every link.
- **The load follows the leaders.** On 63 machines the busiest node used 1.42 times the mean CPU, against 1.22. The cluster answered `overloaded` 3.4 million times, against
  never, and a client that is told so asks the same leader again.
- **On one machine, where a packet is cheap, the median fell by a seventh** with both workloads. One run each cannot tell that from noise.
- **`gateways` is much harder than `retail` with either routing.** With one endpoint each, the slowest payments on 63 machines spent 95% of their time outside the submission that was accepted, being
  refused and retried. We had hoped that routing to homes would even that out. It turns 500 connections into 31,500, and nearly
  every request a batch of its own.

## Why the option stays

It did not win where the cluster is busy, so it is not the default. It stays because the comparison is unfinished: a client that sends one payment at a time, as the
Python client does, adds no packets by it, and should save the hop. If three runs each of a light load show no gain, it should be deleted. A busy client might
also gather each leader's requests for a few milliseconds, which we have not tried.
