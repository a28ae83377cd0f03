# A snapshot never arrived if each of its pieces took over 500 ms

Subject: Replication, splits and moves

- **Outcome:** Fixed.
- **Test:** `a_snapshot_arrives_over_a_link_on_which_each_piece_is_late` in the simulator.
- **Cost:** After a slow piece, a request that is lost is repeated after up to 2.5 s, and not after 500 ms.

## How it showed

An independent reviewer had a shard's majority wait for a snapshot whose pieces each took 750 ms to cross the link. A piece of the usual size does so at 350 kB/s. The link could have carried all of it in under 30 s, but after
a minute the shard had committed nothing.

## The cause

The receiver asked for a piece again every 500 ms, and the sender answered each request in full. The copies delayed the next piece, which was then asked for more often still.

## The fix

The receiver waits twice as long as the last piece took, between 500 ms and 2.5 s. The same copy now takes 30 s. It still gives up after 5 s without a piece, so a link must carry each piece, and the copies of the first, within that time.

## Review

A second independent reviewer read the fix, and found nothing that touches what is copied. The time of a piece counts from its first request, so a lost request lengthens the wait as a slow link does, until the next quick piece.
At the longest wait, two lost requests in a row end the transfer, and it begins again. The two changed tests of snapshots are stricter than before.
