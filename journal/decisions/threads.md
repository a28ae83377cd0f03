# A node's threads

Subject: Speed

- **Decision:** Each lane has one thread, signatures are verified in batches of 64 to 127, and a busy thread gathers work for up to 2 ms.
- **Status:** In use, except that the public port now has [threads of its own](hostile-clients.md#the-port), and [rounds](rounds.md) have replaced the gathering.
  Without IFMA, [batches are smaller](outside-the-lanes.md).
- **Key figure:** With one forgery in 1,000, a signature costs 8.0 µs in batches of 64 and 10.7 µs in batches of 256.
- **What lost:** Larger batches, waking a lane for every message, and choosing the lane by stream.

## Background

Every figure here was taken on a 32-core machine that other work kept busy; its load average is given
where we noted it. Treat small differences as noise.

## The shape

Tokio's threads serve the API and the mesh. Signature threads decode and verify. Each lane has a thread.
Between them pass only batches, under one lock each. We built no other shape.

A request goes to the lane that has its home shard's key, not to a lane chosen by its stream. We had first
meant to do the latter, to keep a stream in order. But then a client with one stream uses one lane, and every
lane makes small batches for every shard. By home, a chain of `follow` payments still stays in one lane.
This was reasoned, not measured.

Signature threads run at nice 5, so that finishing payments goes before starting them. We did not measure
that against nice 0. It has a price: on a machine that *other* programs saturate, they are starved first.

## How many signatures in a batch

`cargo run --release -p tollgate-payment --example batch_sizes` at faf4c09 (load about 200; each batch is the
best of five tries). Microseconds a signature:

| backend, forged | 1 | 8 | 16 | 32 | 64 | 128 | 256 | 512 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| IFMA, none | 20.2 | 14.0 | 10.1 | 9.2 | 7.4 | 6.7 | 7.1 | 6.0 |
| IFMA, 1 in 1,000 | 20.5 | 13.8 | 10.6 | 8.6 | **8.0** | 8.4 | 10.7 | 11.5 |
| IFMA, 1 in 100 | 20.1 | 15.7 | 13.7 | 14.3 | 19.6 | 25.1 | 31.7 | 40.0 |
| IFMA, all | **20.2** | 62.6 | 71.2 | 87.7 | 97.5 | 100.7 | 104.8 | 111.0 |
| fallback, none | 49.5 | 32.0 | 27.3 | 26.7 | 25.2 | 24.8 | 22.4 | 21.1 |
| fallback, 1 in 1,000 | 54.8 | 42.9 | 39.7 | 28.1 | **28.2** | 30.1 | 38.9 | 38.5 |

The fallback here is `ed25519-consensus`, which was [later replaced](fallback-verifier.md).

We had guessed that larger is better, and began with batches of about 200 payments. That holds only without
forgeries. `retail` has one in a thousand, which spoils a large batch often enough to cost a third more. Since
3b43a52 the verifier cuts what it is given into batches of 64 to 127.

The table also shows that a flood of forgeries costs five times as much in batches as one by one. So admission
marks a stream that forges, and its payments are checked alone.

## Wake-ups cost as much as payments

The first version (ca6ab0a) woke a lane for every message. Six nodes, `retail`, load about 40:

| payments a second | server CPU a payment | in all | p50 |
| --- | --- | --- | --- |
| 1,000 | 2,872 µs | 2.9 cores | 2.9 ms |
| 50,000 | 277 µs | 13.8 cores | 8.3 ms |
| 150,000 | 110 µs | 16.5 cores | 12.5 ms |

Tripling the load added a fifth to the CPU, so most of it was not the payments. At 1,000 a second the lanes
spent 40 µs for each time that they were scheduled. And in a run that was starved of CPU, and so batched whether
it meant to or not, a payment cost 57 µs.

Since b359741 a busy thread sleeps until 2 ms after its last round began, and messages do not wake it. Six
nodes at 100,000 a second, the same binary with the gap set to zero and not, alternately:

| | load | lane wake-ups a second, a node | CPU a payment | p99 |
| --- | --- | --- | --- | --- |
| no gap | 57 | 6,099 | 85.6 µs | 204 ms |
| gap | 58 | 2,400 | 79.6 µs | 116 ms |
| no gap | 62 | 4,843 | 88.3 µs | 840 ms |
| gap | 78 | 1,189 | 85.1 µs | 2,736 ms |

Wake-ups fall clearly. The saving in CPU is small, and a crowded machine hides most of what there is to save,
since it forces the same batching. At a load of 190 the comparison showed nothing at all. It should be
repeated on a quiet machine.

What counts as busy is bytes of messages a second, which does not depend on the processor's speed. Our first
threshold was too low: three one-lane nodes at 1,000 payments a second went from a p50 of 2.8 and 6.3 ms to 5.9
and 5.4. We raised it fivefold, to 2 MB a second.

A node with only one lane now gathers for 1 ms ([many-small-machines.md](many-small-machines.md)).

## An idle node

One of 30 idle one-core nodes used 0.9% of a core, woke 190 times a second, and had 20 MB of memory of its own.
