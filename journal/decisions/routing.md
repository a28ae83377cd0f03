# Routing requests to their homes

Subject: Packets and links

- **Decision:** A busy client sends each request to a member of its home's team, or in that team's row or column. Where all nodes lead, each is a team by itself. Distance is one factor in the cost by which it already balances.
- **Status:** In use, in the Rust SDK. On separate machines it has run, but not in turns with an unrouted client.
- **Key figure:** On six nodes at 200,000 a second, the median falls from 35 to 31 ms. The servers' CPU does not change, and in overload they accept 3 to 6% less.
- **What lost:** Routing a light load, holding calls for a full window, and avoiding a slow endpoint more sharply.

## The problem

A Commit goes from the validator to the home's leader and back, in a large cluster through a relay each way. That took 6 ms of the median on one machine, and 15 on 63.
[Our first attempt](../retired/validation-at-the-home.md) kept a link to every leader. It multiplied the clients' packets, could not leave a slow node, and lost.

## The design

[The protocol](../../docs/protocol.md#routing) has the rules. Each answers one fault of that attempt.

| then | now |
| --- | --- |
| A link to every leader | One to each column, along a diagonal. A diagonal also has most rows, so most leaders are next to two links, and the client keeps a choice. |
| The leader, however slow | Latency times open requests, times 4 for each hop. The factor was reasoned and not tuned. |
| Every client | Only one with 1,500 requests a second for each link. |
| Batches every 2 ms | Every 4 ms at most ([since raised to 8](crowded-lanes.md)), or an eighth of the latency. |

Zones often take turns by node ID. In a grid eight wide, one direction of diagonal then stays in one of three zones, so the client takes the other.
The generator's threads now round their number of links down. With 54 nodes and 16 threads, rounding up gave a quarter of the nodes a fourth link.

## What each part gains

Six nodes on a quiet 32-core EPYC without IFMA, `retail`, with an archive that discards. These are probes of 3 to 5 s, three of each in turns, of 87147f8c's client with one part
switched off. The nodes still validated a payment on another lane than its home's.

| 200,000 a second | p50 / p99, ms | servers' µs | the Commit's hop, ms | generator's cores |
| --- | --- | --- | --- | --- |
| **all** | 29/73, 31/85, 33/74 | 87, 82, 83 | 2.3–2.9 | 0.8 |
| no routing | 34/77, 36/96, 36/76 | 83, 85, 84 | 5.6–6.2 | 0.7 |
| gathering for half as long, as before | 29/75, 29/86, 31/82 | 87, 90, 91 | 2.3–2.7 | 0.9 |

| 400,000 offered | thousands accepted a second |
| --- | --- |
| routed, and calls wait for their leader's window (680f6d64) | 302, 311, 309 |
| **routed** | 318, 290, 321 |
| no routing | 328, 321, 329 |

**We expected routing to save 5 to 8 µs, and it saved none.** The probable reason is that a routed client has twice the links, and sends six times the batches. We keep it for the latency.
Since e9e33a66 a payment is validated on its home's lane. In one run on a shared machine, that took the hop from 2.7 ms to nothing, and the median from 20.2 to 18.9. We have not repeated the tables since.

For `gateways` at 100,000 a second, gathering twice as long took the servers from 157, 166 and 158 µs to 152, 150 and 141. The median stayed at 31 to 32 ms.

On 54 two-core nodes at 500,000 a second (87147f8c), the Commit's hop took 11 to 13 ms, and the client and API 11 to 12. Earlier unrouted runs on other hosts had 15, and 6 to 10.
So the gain there may be small or nothing.

## What lost

These were run on a shared machine, except for the first.

- **Holding calls for a full window** (680f6d64, removed in 9d033c1a). A backlog goes wherever a place comes free, so it is unrouted. We feared that a cluster near capacity would then never
  catch up. That assumed a saving of CPU, and the second table shows no gain.
- **Routing a light load.** At 5,000 a second, p50/p99 went from 13.4/28 to 12.0/25 ms, and the servers' CPU rose by a tenth.
- **Avoiding a slow endpoint more sharply** (5ef26641). One that was clearly slower than the median of a client's links counted as four times slower still. We stopped two of 18 nodes
  for 20 ms in every 40. p99 was 37, 47 and 46 ms with the rule, and 39, 50 and 43 without. With no node slowed, the last two cases had 45 and 44. So the existing rules already
  avoid such a node while the others have CPU to spare. Full two-core machines may differ, and we did not try them.

## A node that goes silent

We stopped nodes for 4 s with their connections open, among 18 processes at 30,000 a second. Each client failed over once for each stopped node.

| elections after | one node: the slowest payment, s | a zone |
| --- | --- | --- |
| the timeout of 8dd51726 | 1.36, 1.41 | 1.80 |
| 450 ms | 2.02, 1.14; unrouted 1.38 | 2.00 |
| 450 ms, with quicker resending (a2c92098) | 1.11, 1.35 | 1.47 |

In the two runs that were traced, the slowest percent spent 14 and 27 ms at the client, and 391 and 178 on hops between nodes. We first blamed the election. But the p99 of the worst second
stayed near 1.04 s in most runs when that became quicker, which points to the validator's resending after a second. We changed nothing in the client.

## Teams with one leader

[A slow door is relieved, and a leader states a price](small-clients.md#in-detail), by later rules than these. [A leader is now a door too.](leaders-with-room.md)

A leader that has three nodes' shards should check no signatures. So a team's *doors* are its followers, and a node that is a team by itself is its own door.
The rest of the rule stayed, with teams in the place of nodes. The tables above are of clusters in which every node leads.

| question | we chose | and not | because |
| --- | --- | --- | --- |
| How many links to a team? | Both followers up to nine in all, and otherwise one, by the client's seat | Always both | Eighteen teams would take 36 links, and 54,000 requests a second to fill them. |
| What does `grid_urls` hold? | Every node, team by team | The leaders alone, or nothing | The SDK of deabbc1e would send everything to the leaders, or its reader of the feed would not find them. |
| What keeps other clients off a leader? | It states 64 more waits for its lanes, and 10 ms at most | A fixed time, or a refusal | An idle leader is the shortest way, and a refusal costs a round trip. The figures are reasoned, and not tuned. |

HTTP has no `slowness_us`. So the Python, Go and TypeScript SDKs give a leader the share that they give any node, until it is slow (Python) or refuses.

## In detail: routing

A request's **home** is the shard of its payment ID. The node that takes a request passes it to the home's leader, and in a large cluster does so
through a relay, unless the two teams share a row or a column of the [grid](../../docs/overload.md#packets-and-links). A busy client can save those hops. This is
optional, and a wrong or stale choice only costs the hops again. The Rust SDK [does it](../../crates/tools/client/src/dispatch/router.rs) unless it is made with `Client::in_order`.

1. **Route only while you make 1,500 requests a second for each link,** and stop at half of that. Routing divides each batch among your links, and a
   packet for one or two requests costs a node more than it saves.
2. **Call `GetLeaders` once a second.** It gives each range's leader, and every node's URL, team by team in the order of the grid. Use only the URLs that are in your own
   list, so that your token goes nowhere else. A client that knows the nodes by other names than their `api_address` cannot route.
3. **Keep the first of these sets of links that you can fill.** When a link fails, or its door is clearly slower than most, another door of its team stands in. Then comes any other. Every member of a team is a door.
   - Every door, if there are at most twelve, in at most nine teams.
   - One door of each team, if there are at most 100 teams and they have followers. These links need only half the rate.
   - One door in each column, if there are over nine teams. Follow a diagonal that you draw at random, so that you have most rows too.
4. **Choose for each request.** Leave out those that state the last resort, unless all do. Among the endpoints whose windows have room, take the least cost by rule 2 of [the rules for clients](balancing-clients.md#in-detail-rules-for-clients). Multiply that by 4 for a node whose team only shares a row or column with the home's, and by 16 for one
   that shares neither, or by 2.5 and 4 where teams have followers. So a node that is slow, or whose team leads a hot shard, still gets less.

The first two bytes of the ID are enough to find the home. Under `follow` they are bytes 20 and 21 of the body.
