# What ends a claim queues behind new work on narrow links

- **Outcome:** Not reached.
- **Test:** `claims_end_during_a_surge_on_narrow_links` in the simulator, expected to fail. Its links are a model, so a fix in the mesh needs a test there too.
- **Cost:** None.
- **Still open:** If clients ask for much more than the links between nodes can carry, and keep resending, claims can last far longer than 10 s, and acks can stay rare after the surge. No answer is wrong.

## How it showed

The independent checker sent over twice what links of 400 kB/s could carry. A claim lasted 55 s. After the surge, acks fell from 2,900 a second to 120 while clients went on resending.

## The cause

This is from reading. Two nodes share one link, whose outbox is a single queue of up to 16 MiB: 40 s at that rate. Heartbeats, Aborts, Settles and Releases wait in it behind payments that
have long passed their deadline. A fix needs the mesh to send those first and to drop stale requests, and to keep little in the kernel's buffer, where nothing can be reordered.

## Review

An independent reviewer ran the test. It fails because a claim outlasts 10 s, with no fault but the narrow links.
