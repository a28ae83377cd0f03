# A flood of small HTTP batches was not recognised as a flood

Subject: Overload and slow machines

- **Outcome:** Fixed.
- **Test:** `a_flood_of_small_batches_is_one_stream_and_leaves_a_burst_of_the_same_client_its_share`, in `node`.
- **Cost:** A client's HTTP batches are served in the order of their arrival, so a small one may wait behind a large one of the same client.

## How it showed

It was a known limit. In the test, a thousand batches of three payments left a burst on the same client's gRPC stream almost no turns, and none of them was refused as a flood.

## The cause

Admission judges each stream by itself, and shares a client's turns among its streams. Each HTTP batch was a stream of its own, which never sent anything more.

## The fix

All the HTTP batches of one client are one stream, as its single calls already were.

## Review

An independent reviewer read the fix. A payment leaves the queue without waiting for the answer to the one before, so a child cannot block its parent. Look-ups have a queue of their own, and are not refused as a flood.
