# One bound on the memory of all clients

Subject: Tokens and security

- **Decision:** All that a connection makes a node keep is charged to it. When the sum passes 1 GiB, the client that holds the most loses its largest connection.
- **Status:** In use. It replaces the rule of [every-route.md](every-route.md#what-a-second-reading-found) that shrank every quota to a sixteenth.
- **Key figure:** 48 tokens held 350 to 1,140 MiB in each of six attacks, far below any quota. With the limit set to 32 MiB they hold 54 MiB, and so do 96 tokens.
- **What lost:** Reserving each stream's window, smaller windows, tighter quotas for a crowded node, and serving HTTP/2 without hyper. All lost on paper.

## The problem

We knew that no meter counted HTTP/2's windows or a request's headers, and had calculated 128 MiB of windows for each token. Reading the library showed that **a window is no bound on memory at all.**
It counts the bytes of payload. But a frame's payload is a slice of the buffer into which it was read, and keeps all of that alive. Each frame also takes a place in a table.

`cargo test --release -p tollgate-api --test memory -- --nocapture` plays six attacks with 48 tokens, on one or two connections each, and measures how far the process's resident memory grows.
A token may have 512 connections, so one token could have done much of this alone.

| each token | before, MiB | with a limit of 32 MiB | 200 tokens, with the default of 1 GiB |
| --- | --- | --- | --- |
| fills the windows of 16 streams that are not read | 460 | 54 | 1,222 |
| begins 500 calls with a header of 15 kB | 1,142 | 54 | 1,222 |
| sends an unread stream 1,000 single bytes, between frames that are ignored | 444 | 54 | 1,194 |
| does the same in the body of an HTTP request | 434 | 54 | 1,194 |
| does the same with the headers of 500 calls | 580 | 54 | 684 |
| sends two unread streams 16,000 frames of one byte | 348 | 54 | 915 |

These are single runs. The first column is 87c17fa with each attack in a process of its own, except that its last row is the new code with no limit. In the others the attacks follow
each other in one process, so a figure includes what the allocator kept from the rows above.

## Who gives way

| option | why it lost or won |
| --- | --- |
| Shrink the quotas further as the node fills. | Refusing frees nothing, since unread bytes stay for as long as their connection. So the first tokens keep what they took, and either each later one adds a little or it gets nothing. |
| **Close the largest connection of the client that holds the most.** | It frees everything, whatever it was. A client below an equal share is never touched. Parking, Offers and anonymous connections already work in this way. |

Payments outlive their connection by a few seconds, and keep their batch. Such remains evict nobody, since that would free none of them. If they bring the metered bytes to twice the limit, every body and
response is refused until they have gone.

## What to count

| option | why it lost or won |
| --- | --- |
| Reserve a window for each open body. | It misses the last four attacks, and 2,048 ordinary calls would reserve the whole limit. |
| Smaller windows. | The same, and a stream's rate is its window over the round trip. |
| Use the `h2` crate directly, and copy each frame as it arrives. | It would be exact. But we would have to write our own keep-alive, shutdown and sending, and each batch would cross one more task. |
| **Count what has arrived since the slowest body last had nothing waiting.** | Whatever the library keeps is among those bytes. It needs only the socket and the meter that every body already has. |

A body that has read a whole window has also left behind all that had arrived before, so a stream under backpressure counts for about two windows. A request counts as 16 KiB and its headers. Its path
and the pieces of an HTTP body are now copied, so that they keep no buffer.

The windows are unchanged. Through a proxy that adds a round trip of 50 ms, against a service that accepts at once, one stream carried 29,700 payments of 308 bytes a second, and four on one connection
114,000. That was a throwaway test on a busy machine, with the limit set to 8 MiB, and nothing was evicted.

## What we got wrong

- We expected one byte to keep a buffer of the largest frame, 256 KiB. It kept about 10 kB, since the library takes a new small buffer after a large frame.
- Our first attack with headers held only 5 kB a request. The JSON routes drop their headers before they read a body, and gRPC does not.
- The test's honest client was evicted at first. It held about 2 MB, where an equal share among 35 clients was under 1 MB. That is the rule, so it now sends smaller batches.
- At first everything that a closed connection had yet to drop counted as its remains. A review showed that one token could then end other clients' streams. It sent empty frames, each counted as 265 bytes,
  on 450 connections. Evicted connections that were waiting to be dropped brought the sum to 2.4 GiB, and an honest stream was told that it sent too much. Now only bytes that a client's quotas bound can cause a refusal.

## What is still open

- The count is an estimate. A connection's fixed buffers, of about 64 KiB for a frame and as much for TLS, are bounded only by the 4,096 connections. The kernel's socket buffers are not counted.
- It is too high for a stream that stays unread beside a busy one on the same connection, which is charged for all the busy one's bytes. That charge alone brings the node to its limit once the busy one has sent 1 GiB, and the connection is then closed. An idle `Ask` is not affected, since it is polled twice a second.
- A connection belongs to the first client that used it. Clients that share one through a proxy are evicted together.
- The limit does not follow the machine's memory.
