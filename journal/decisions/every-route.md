# Limits that no route can escape

Subject: Tokens and security

- **Decision:** One meter counts the request and the response of every route against its client, before routing. Whatever a route
  can ask of the node names the client, and is shared by client. One function stands between the routes and a payment's record.
- **Status:** In use. It extends [hostile-clients.md](hostile-clients.md). [many-tokens.md](many-tokens.md) replaces its rule for a crowded node, and counts windows and headers.
- **Key figure:** 16,000 unread `GetPayment` calls took a node to 6.2 GB. They now take it to 172 MB.
- **What lost:** A limit for each route, making a response wait for room, and making each client's requests take turns at starting.

## The problem

A review of 3d41e86 found four ways for one token to harm others. All were on routes that had been added after the limits.

| one token | at 3d41e86, by the review | now, by `cargo test --release -p tollgate --test cluster one_token` |
| --- | --- | --- |
| calls `GetPayment` 16,000 times, and reads nothing | 6.2 GB held | 172 MB |
| sends 32 cursors of 74,000 invented places | 10 GB held | 120 MB |
| begins and drops calls to the feed for 3 s | another reader waits 67 s | 38 ms |
| is limited to one owner, and follows inputs | reads 21 payments of others | none |

The limit on responses counted only those with a stated length. Its comment said that a gRPC response is made only as fast as it is
read, which was true of every gRPC route when it was written. Requests were counted in three places, each for some routes.

## Memory

The server now wraps both bodies of every request, and the three counters are one. The default is the safe one: a request's bytes count until
its response ends. `Ask` has to give bytes back batch by batch, and would stop working if it did not. That also closed a hole that
nobody had reported, since each of a client's 256 streams could keep 64 MiB of batches in memory.

A response that finds no room ends with `RESOURCE_EXHAUSTED`. Making it wait would be kinder, but the route has already made the payment's
record by then, so waiting frees nothing.

A meter cannot see what a route builds from a small request. A place in a cursor takes 14 bytes, and needed 4 kB to follow. That part is now
allocated only during a read, and the route charges 2 KiB a place. We did not compare the places with the map of shards, since a node's map may lag and a
past epoch had other shards. **So a new route could still escape in this way, and only review would catch it.** Nor does the meter count what waits in an HTTP/2
window. We cut the window from 2 MiB to 512 KiB, which bounds that at 128 MiB for a client's streams.

`every_route.rs` lists the routes from the gRPC descriptors and the OpenAPI description, and fails for one that it cannot call. The
operator's routes pass through the same meter, but have no description, and so are not in that test.

## Work

The feed paid for each read afterwards, out of one debt for the whole node, and the debt outlived a dropped call. Each client now has a
debt of its own, a read is paid for before it begins, and the node's rate pays off all debts equally. We first sketched a fixed number of
slots, given to clients in turn, and dropped it on paper: a reader that is up to date makes many empty reads, and would get only one
for each full read of a reader that is catching up.

Look-ups in the archive all cost about the same, so there clients do take turns.

## Tokens for some owners

Such a token is told `other_owner`, and not `not_found`, which would be false. It may still ask for any status, and about a coin whose owner
and amount it states. That lets it confirm a guess, at the pace of its rate limit. Refusing it too would stop a shop from checking a coin that it is offered.

## The 215 ms under unread responses

We ran the three attacks of that phase of `hostile-client` apart and together, beside 50,000 payments a second, and took other clients' p99 in each second.

| | p99 in the first second, ms | in the next two |
| --- | --- | --- |
| all three, for the first time | 124, 111, 125, 207 | 46 to 95 |
| each alone, afterwards | 27 to 37 | 26 to 44 |
| all three again, at the same node | 43, 37 | 40 to 45 |
| all three again, at a node not yet attacked, on a noisier machine | 31 to 51 | 43 to 115 |

Our first guess was the burst of 80,000 requests. Making requests take turns at starting changed nothing, and was dropped. Our second was the node's table of
open files: Linux doubles it on demand, and each doubling stopped a small test program for 26 to 36 ms. The node now grows it at the start, but the peak stayed.
The last row shows why. **The peak comes once in a run, and not once for each node, so it very probably lies in the harness,** whose attackers share a process with the clients that are measured.

It was the harness's own table of files. Its attackers opened hundreds of sockets on the threads that also ran the measured clients, and each doubling of the table
blocked them. Since 435b3c3 the attackers have as many threads of their own, and send exactly what they did. These are single runs of
`hostile-client --capacity 100000 --seconds 9` on a quiet 32-core EPYC, ended after these two phases.

| attackers | other clients' p99 in the floods, ms | under unread responses |
| --- | --- | --- |
| on the same threads | 131 | 63 |
| on the same threads, with the table grown beforehand | 26 | 37 |
| **on their own threads** | 26 | 37 |

The peak fell in the floods here, and we did not see 215 ms again. With all phases, and the lanes of 12c87df, the highest p99 was 48 ms, under unread responses.

## What a second reading found

These were found by reading, and 2480102 fixed them. The sizes are calculated, and not measured.

- The gRPC decoder keeps its buffer. So 256 idle streams that had each sent one full batch held 1 GiB that no meter counted, and their unread answers could add more. A third quota
  counts both. A stream that exceeds it ends, since waiting would free nothing.
- A malformed payment in an HTTP batch takes 15 bytes to send, and its error is kept until the batch's last payment is decided. Each payment is now charged 256 bytes.
- Nothing bounded the sum over clients, so about 25 tokens could fill 8 GiB. We rejected letting each hold only what is still free, as admission does: responses can stay unread for ever, so a
  dozen tokens could halve the room down to nothing. Instead every limit drops to a sixteenth while the node is crowded.

HTTP/2's windows and the headers of requests are still counted by no meter. We found no fault in the feed's pace or in tokens for some owners.

## In detail: what one client can hold

Every request and response passes through [one meter](../../crates/server/api/src/meter.rs) before it reaches its route, so a new route cannot
escape [its client's limits](../../docs/protocol.md#limits). A request's bytes count until it is answered, and a response's until they are sent.
[A test](../../crates/server/api/tests/api/every_route.rs) calls every route that the gRPC and OpenAPI descriptions list.

All connections together may hold [1 GiB](../../crates/server/api/src/memory.rs), however many tokens there are. A node with less than 8 GiB allows an eighth of its memory, and at least 128 MiB.
That counts the metered bytes, the lengths that bodies and gRPC messages have announced, 16 KiB and the headers for each request, and
[the frames that no route has read yet](../../crates/server/api/src/backlog.rs). Beyond it, the client that holds the most loses its largest connection, and the node logs a warning that names it.
So a client that holds less than an equal share is never harmed, and gets its answers even if [a proxy has put it on that connection](../../journal/fixed-bugs/shared-proxy-connection.md). Payments outlive their connection by a few seconds, and if those bring the metered bytes to twice the bound, each client may have only 1 MiB of bodies and 1 MiB of responses
until they are decided. That takes the quotas of at least five tokens. Each connection's fixed buffers and the kernel's come on top.

Connections are shared out in the same way. Clients may own all but 513 of a node's, and of an address's, and beyond that the client that has the most loses its oldest. So an admin or a health check always finds room.

A route can reach the ledger in only three ways, and each names the client and is shared fairly. Requests go through admission. Reads of
the archive take turns by client. Readers of the feed divide the node's `feed_rate` equally by client, and pay for each read before it begins.
