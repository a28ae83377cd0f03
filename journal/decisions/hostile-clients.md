# Clients that mean harm

Subject: Tokens and security

- **Decision:** The public port has threads of its own. Before any routing, a connection counts against a client's quotas, or else
  against a small allowance that all anonymous connections share. Rate limits go by cost and are on by default. Tokens have scopes.
- **Status:** In use since 92d60dc. Other clients' p99 in `hostile-client` misses its aim under unread responses (215 ms against 100), and meets it under the other attacks. [every-route.md](every-route.md) traces that miss, and extends the limits to every route.
- **Key figure:** With no token, 3 MB of requests held 4,254 MiB of a node. The same requests now hold 13 MiB, or 162 MiB with a token.
- **What lost:** Fixing only the OpenAPI route, limiting only the bytes of responses, and always displacing the oldest connection.

## The problem

A hostile reading of e2d949f found that `/v1/openapi.json` needed no token, was serialised anew for each request, and ran on the
threads that also carried Raft. HTTP/2 repeats a request in 13 bytes, and a client need not read the response. It also found that a rate
limit counted requests, though one payment can add 2,047 coins, and that no token had a limit unless the operator gave it one.

The figures here are single runs of throwaway scripts against three nodes with TLS, on a 32-core machine whose load average was 40 to 110.
Trust the counts and the memory, and not the times. Another client paid ten times a second throughout.

| attack | at e2d949f | now |
| --- | --- | --- |
| No token: 180 connections ask for the description for 30 s | 3 of the other client's 280 payments were accepted | All were. The script's connections were closed within a second. |
| No token: 900 connections send 256 requests each, and read nothing | 4,254 MiB held | 13 MiB |
| The first, with a payer's token | not run | All were accepted, but the median rose from 5 ms to between 54 and 243 ms. |
| The second, with a payer's token | not run | 162 MiB |
| Dust, 100 payments a second | 3.5 million coins fill a node of 300 MiB in 14 s | 383,000 coins in 57 s, at the default limit |

## The port

**Fixing the route is not enough.** The description is now serialised once, and every response shares its bytes. But handshakes, pings,
resets, gRPC reflection and the console need no token either, and the next route would have the same fault. The third row shows what shared
bytes and separate threads achieve alone, since a payer's connections are not rationed: replication goes on, and other clients are slowed.

So there are three layers, none of which knows a route.

1. The API has its own tokio runtime, at a lower priority. `/metrics`, `/v1/node` and `/readyz` reach into the lanes, so
   concurrent requests share one collection of the figures, and there are at most 50 collections a second.
2. A connection is anonymous until it shows a token with the `pay` scope. Anonymous connections are polled one at a time, in turns by address,
   and rest three times as long as they worked. We ration CPU time and not requests, because a handshake or a ping is no request.
   Under the floods of `hostile-client`, which reconnect at once, a node's API threads used 0.31 of a core. Without a flood they used 0.13.
3. A payer has quotas of connections, requests under way, bodies and unread responses.

Four things were wrong in our first version.

- **We bounded a payer's unread responses by their bytes.** A request costs about 3 kB whatever its response, and so does the refusal, so a token
  still held 419 MiB, on the 512 connections that we then allowed it. Requests beyond 16,384 are now reset, which leaves nothing behind.
  Unary gRPC calls had no quota at all, and one token could take all of a node's connections.
- **A client whose token had expired got no 401 for a large body.** We discarded 64 KiB before answering, but its first frame could be larger
  than all that we read of an anonymous connection. We now answer when we stop reading.
- **Over HTTP/1 that 401 was still lost now and then.** Schemathesis saw a TLS EOF on a batch that it sent without a token. We closed the
  socket with the body unread, which resets it, and most HTTP/1 clients read nothing until they have sent everything. Nor did the
  response say `Connection: close`, so a client could send its next request into the closing connection. Now it says so, and the rest
  of the body, up to 64 MiB, is discarded in the connection's turns without being decrypted.
- **The newest connection always displaced the oldest.** We noticed that 1,000 attackers held only 6 MiB, and reasoned that they were
  dropping each other in mid-handshake. Honest clients behind one address would do the same after a restart. A connection now
  cannot be displaced for three seconds, except by one from an address that has fewer connections.

We did not ration a payer's CPU time. The turns are taken one at a time, which would hold an honest busy client to one thread, and a token
can be revoked. [The guarantees](../../docs/guarantees.md#known-limits) list this, and floods from hundreds of addresses. A token can also hold
about 6 MiB on each of its 256 streams by really sending that much and then stalling. We have not measured what the second runtime costs in throughput.

## Limits by cost

A look-up costs 1. A payment costs 1 for each input and output, and 8 more for each coin that it adds, since a coin stays in three replicas' memory.
The 8 and the default of 20,000 a second are a judgement: together they allow 1,800 ordinary payments a second at each node, or one of the widest.
The cost is read from the header, so a refusal decodes nothing. The bucket is `governor`'s, in place of our own.

A cap on each client's coins would stop dust and not just slow it. But a coin does not record which token sent it, and the count would have to
be agreed across shards. So the limit only buys time to revoke the token. Dust that filled a node in seconds now takes some minutes at
300 MiB, and hours on a real machine.

## Why our tests missed this

- Every scenario ran without TLS or tokens, so no client in them was anonymous, and no rate limit applied.
- Their clients were our own libraries, which read what they ask for. `overload` sent too many payments, and so tested the one path that we had
  thought of as load. We had bounded what a client may *send* to that path, and never what a node *returns* or holds for it.
- The API's tests put the server in front of a scripted service. It had no replicas to starve, and the simulator has no API.
- The test of the rate limit used look-ups, which all cost the same. A test of tokens asserted only that a client is no admin.

`hostile-client` now runs with TLS and tokens, and writes its HTTP/2 frames by hand. It also sends the attacks of [bounded-turns.md](bounded-turns.md).
Its first draft demanded that a full shard refuse a single payment that moves 2,047 coins in, and failed against a ledger that leaves room for 4,096
on purpose. It now tries to move in 16,376, and holds the ledger to that stated bound.

One run each of `tollgate-chaos --scenario hostile-client --capacity 4000 --hot-rate 20000 --seconds 15`, at a load average of about 20. The first
ran its nodes with `--binary`, and had the ledger's fixes and the rate limits, but none of the port's. The second ran beside a compiler at first,
so its quiet p99 of 224 ms means nothing.

| nodes | p99 under floods | p99 under unread responses | memory held | outcome |
| --- | --- | --- | --- | --- |
| 15751ec | 3,391 ms | 1,139 ms | 1,274 MiB | fails |
| with the port's fixes, up to 1e4ee6b | 25 ms | 10 ms | 55 MiB | passes |

## Beside 50,000 payments a second

This is [one run](../../results/chaos/hostile-and-starvation-41a5400.jsonl) of `tollgate-chaos --scenario hostile-client --seed 1 --capacity 100000 --seconds 15`
at 41a5400. The 32-core EPYC ran nothing else, but its host withheld about 6% of its CPU time. No other client lost a payment, and no promise was broken.

| p99, ms (aim: 100) | quiet | floods | unread responses | children | dust |
| --- | --- | --- | --- | --- | --- |
| background clients | 40 | 61 | **215** | 63 | 85 |
| those on the hot shard | 21 | 47 | **164** | 81 | 64 |

We have not found the cause of the miss. Three earlier runs with `--capacity 180000` have no verdict: we stopped each after 190 s, during its closing checks.
Those verify every archived signature on one thread, which probably explains the time.
