# New payments waited behind a follower's read-back

Subject: The feed

- **Outcome:** Fixed.
- **Test:** `a_stream_at_the_present_does_not_wait_for_those_that_are_behind_and_they_get_the_rest`, and `new_payments_do_not_wait_for_a_followers_read_back` on real processes.
- **Cost:** A reader that is behind gets a first burst of 6 MiB, where it was 8. Its rate is unchanged.

The tester of the follower's fixes (a model) found it with `feed_rate` at 256 KiB: the median delay was 7.7 s, against 0.1 s with nothing to read back.

A node served all reads of one token in the order of their arrival, so the reader at the present waited behind eight reads of 512 KiB.
A stream that is behind now first waits, in a queue of its own, until the token has room left for the others. Its own node does that before it asks a peer, so no message has changed.

That left the follower's first seconds. When we played the scene again, its first two to four payments took 3 to 5 s or more, in each of four runs.
On its way to the present, the follower's second reader was made to read each shard's spool and last segment, of which it wants nothing. It now jumps over both, unless the spool holds a split.
In 12 runs after that, none of 180 payments took over 0.21 s. With the jump over spools alone, one of 60 still took 5 s.
