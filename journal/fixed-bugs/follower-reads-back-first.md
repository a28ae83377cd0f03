# New payments waited behind a follower's read-back

- **Outcome:** Fixed.
- **Test:** `a_stream_at_the_present_does_not_wait_for_those_that_are_behind_and_they_get_the_rest`.
- **Cost:** A reader that is behind gets a first burst of 6 MiB, where it was 8. Its rate is unchanged.

The tester of the follower's fixes (a model) found it with `feed_rate` at 256 KiB: the median delay was 7.7 s, against 0.1 s with nothing to read back.

A node served all reads of one token in the order of their arrival, so the reader at the present waited behind eight reads of 512 KiB.
A stream that is behind now first waits, in a queue of its own, until the token has room left for the others. Its own node does that before it asks a peer, so no message has changed.
