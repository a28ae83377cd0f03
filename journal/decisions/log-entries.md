# Bytes in the log

Subject: Disks and memory

- **Decision:** Log entries use a packed encoding of our own.
- **Status:** In use, though its lead over LZ4 is only 8%. The figures are from before a Commit [carried its
  signatures](spool.md#signatures).
- **Key figure:** 995 bytes a payment over three logs, against 1,497 with `borsh`.
- **What lost:** Plain `borsh`, LZ4 and zstd.

## Background

Every byte of an entry goes to three disks and over two links, and brings the next checkpoint nearer. At 250,000
`retail` payments a second, with checkpoints due, 21c2239 wrote 2,687 bytes a payment and kept the disk at 1.0 GB/s.

What a quiet machine's disk takes, by `dd`, one try each:

| MB/s | one stream | six |
| --- | --- | --- |
| buffered, one sync at the end | 274 (the first writes to a new disk) | 4,156 |
| `O_DIRECT`, 512 KiB | 1,865 | 1,870 |
| synced every 512 KiB | 875 | 1,795 |
| synced every 128 KiB, as the log is | | 729 |

We had feared a limit of 350 MB/s, from a `dd` like the first. That was wrong, but 500,000 payments a second would
still have needed more than the last row gives.

## Options

Entries were `borsh` lists of writes. Three nodes on a busy machine, no checkpoints, all three logs counted:

| | bytes a payment | |
| --- | --- | --- |
| `borsh` (2711f25) | 1,497 | |
| with LZ4 | about 1,080 | 787 MB/s to compress, so 0.6 µs a payment |
| with zstd, level 1 | about 1,030 | 40 MB/s on a crowded machine |
| **packed by us (7718077)** | **995** | |

The two compressors were only run on a real log file, in blocks of 16 KiB (`lz4 -b1 -B16384`), where they gave
1.38 and 1.45 times. On a packed log they give 1.04 and 1.05.

Packing writes numbers short, a key or ID that was just seen as one byte, and a ticket as its difference from the
last. It leaves out a Commit's ID, which each follower hashes again. Followers also stopped allocating for each
payment, since the unpacked ones share a buffer.

We built it before measuring LZ4, which we expected to save a sixth. It saves over a quarter, so packing's lead is only 8%, for 300
lines. We kept it for that, and because an entry can be read as a stream.

A Claim could also leave out the owner and amount once the leader has checked them, for about a tenth more. We did not
build that: applying the log would no longer decide by the log alone.
