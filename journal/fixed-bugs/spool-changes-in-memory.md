# A bit that flipped in a leader's spool was archived, and every sound copy was dropped

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `a_bit_that_flips_in_memory_reaches_neither_the_archive_nor_the_disk`
- **Cost:** Each replica computes a CRC of each payment, and the leader a second. We have not measured that.

## How it showed

A reviewer (a model) found it by reading. It has not been seen on a real machine.

## The cause

A payment waits in memory for 10 s, or as long as the archive is down. The checksums and the hash chain of its segment were computed only after that, and the followers trim without comparing them.

## The fix

Each page has a running checksum while it is in memory. It is checked before an upload, and before the page goes to disk. A node that finds a difference stops, and rebuilds the spool from its log at its next start. The checksum is not stored, so no format changes.

To verify the signatures again at the upload would also cover their way from the validator to the log. But that doubles the largest cost of a payment, and could only stop a shard whose replicas all have the same bytes. [Checksums](../decisions/checksums-in-memory.md) now cover that way.
