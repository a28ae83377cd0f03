# What the public API costs

Subject: Speed

- **Decision:** Requests travel in batches of parallel arrays, and a busy stream pauses for 1 ms between writes so that its responses form
  batches too.
- **Status:** The batches are in use. [Rounds](rounds.md) have replaced the pause, and [hostile-clients.md](hostile-clients.md)
  adds limits that this entry missed.
- **Key figure:** A round trip costs a node about 45 µs, and each payment in it only 0.12 µs more.
- **What lost:** One message for each request (not built), and writing each response at once.

## Background

The aim was well under 1 µs of a node's CPU for each payment. Every figure here was taken on a 32-core machine that
was very busy (load average 50 to 220), so trust the ratios more than the values.

## A batch is expensive, and a payment in it is cheap

Requests travel as parallel arrays, with all payments end to end in one field that the node slices without copying.
A batch of answers names each distinct answer once, with the tags of all who get it. We did not build the usual
form, a message for each request, so we have no figure for what this saves.

`cargo run --release -p tollgate-api --example api_cost` (b16159c) puts the server in front of a service that accepts
everything, and sends one batch at a time of 308-byte payments. Server CPU a payment, over three runs:

| batch | plain | TLS |
| --- | --- | --- |
| 1 | 44–45 µs | 46–49 µs |
| 16 | 2.0–3.4 µs | 3.3–3.6 µs |
| 128 | 0.41–0.49 µs | 0.65–0.69 µs |
| 1,024 | 0.16–0.17 µs | 0.26–0.31 µs |

So a round trip costs about 45 µs, and a payment about 0.12 µs more, or 0.23 with TLS. The aim is met exactly when
batches hold about a hundred, in both directions.

## Answers did not batch themselves

Our guess was that writing whatever is ready would make batches grow with the load. On a real node it did not: lanes
hand over a few answers at a time, and an idle network thread wakes for each lot. We tried a pause of 1 ms after each
write, only while 32 or more of the stream's requests are unanswered.

A first comparison, of whole-server CPU on three nodes at 30,000 a second, showed nothing: runs ranged from 74 to
124 µs a payment whichever way the switch was set. So we ran one node, whose network threads do little but the API,
and read those threads' CPU time. `retail` at 50,000 a second, alternately, from one binary with a temporary switch:

| | answers a write | network threads, µs a payment |
| --- | --- | --- |
| write at once (a7a916e) | 15, 13, 10 | 5.1, 5.2, 6.7 |
| pause when busy (b591e92) | 75, 50, 90 | 3.0, 3.6, 2.4 |

We kept the pause. The machine was too noisy to show what it does to latency. By construction it adds at most a timer
tick or two, and nothing on a quiet stream.

That is still above the aim, though it includes admission and half a status query for each payment. In a profile, half
of it was the kernel, mostly switching and waking threads, and no function of ours reached 2%. Fewer network threads,
and clients that send larger batches, are what is left to try.

## Bounding a stream

One state machine reads and writes a stream, and HTTP/2 runs it only while the client takes its output. So a client that
does not read is not read either, with no extra task or queue.

Slicing has a trap: one parked payment keeps its whole batch in memory, so counting unanswered requests does not bound
bytes. A batch's bytes therefore count against its stream until the last slice is dropped.

A body that is too large can be refused unread, and over HTTP/1.1 it is. Over HTTP/2 that resets the stream just after the
answer, and `curl` 7.88 then showed a framing error in place of the 413. So there the node first reads and drops the rest, up
to 64 MiB.

## Sweep chains

Links are built in order and signed on up to four threads, with 8,192 in flight on one stream. The ack of one link implies that
all earlier links were accepted, so lost acks cost nothing.

Against the service that accepts everything, the client makes 272,000 to 304,000 links a second (`api_cost`). Against
three real nodes (a7a916e), a throwaway program swept 400,000 receipts of one owner at 73,000, 75,000, 81,000 and
120,000 a second. In five more runs one node was killed midway. The chain stood still for 0.6 to 1.9 s, ended with the
right amount each time, and averaged 37,000 to 65,000 a second. In the run with the longest stall, about 5,500 links
sent to the new endpoint were told `parent_unseen`. We did not find out what held up their parent.
