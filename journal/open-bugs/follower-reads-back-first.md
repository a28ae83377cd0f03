# New payments wait behind a follower's read-back

- **Outcome:** Not tried yet.
- **Test:** `test_follower_reads_back_first` in `scenes/`, which is expected to fail.
- **Still open:** While a follower reads back at its full share of `feed_rate`, new payments reach its store late.

The tester of the follower's fixes (a model) found it with `feed_rate` at 256 KiB: the median delay was 7.7 s, against 0.1 s with nothing to read back. It was not measured at the default of 64 MiB.
1.0.0 read back one minute, and a first start now reads back `--keep`, so the delay can last longer than it did. We kept that, since the short read-back lost acks.

By reading, a node serves all reads of one token in the order of their arrival (`archiver/src/feed/pace.rs`), so the reader at the present waits behind eight reads of 512 KiB. Current readers could go first, but a query to a peer does not say whether its reader is current, so that needs a new format.
