# The archive's format

Subject: The archive

- **Decision:** Segments are named by their start alone, so they never overlap. Each Parquet file begins with a checksummed index of our own. A payment is stored once, as it was sent.
- **Status:** In use. Nodes upload to it from their [spools](spool.md), and [the feed](feed.md) and [the horizon](horizon.md) read
  it. It is tested against a directory, s3s-fs and DuckDB.
- **Key figure:** 0.67 µs of CPU to hash and encode a payment of 308 bytes, which then takes 360 bytes.
- **What lost:** Decoded columns, names with both ends, watermarks as records, and Parquet's own checksums. Each lost on paper: only the chosen design was built.

[The format](../../docs/archive.md) has to keep 500,000 payments a second for years, be written by two leaders at once, and never give a wrong answer about an old ID.

## Cost

`cargo run --release -p tollgate-archive --example archive_cost` gives CPU time with an in-memory store, so it leaves out TLS and S3's request signing. These are medians
of 21 rounds, on a busy 32-core machine with SHA instructions. The aim was 1 µs.

| | µs | bytes a payment |
| --- | --- | --- |
| append, for each payment | 0.67 (0.64 to 0.86), of which the hash chain 0.44 | 360.5 |
| read and verify, for each payment | 0.65 | |
| seal, for each ID | 0.12 | 44.2 |
| one look-up with warm caches | 57 | |

We took SHA-256 because every language has it and it met the aim. We did not measure BLAKE3, or compression. The `parquet` crate is built without Arrow.

## Decoded columns

Columns of inputs and outputs would repeat 228 of a two-in, two-out payment's 308 bytes: 63% more storage, or 3.6 PB a year at the peak. The uploader would also have to parse payments.
Without them DuckDB slices the bytes in a view. In a one-off trial on 200,000 such payments and one thread, summing all outputs took 1.1 µs a payment through the view and 0.11 µs from decoded columns.
Ten times slower is bearable for occasional queries, and anybody can store the view. The price is that the SQL knows the payment's layout; a test runs the documented text, so it cannot drift unseen.

## Two leaders

With both ends in a name, two uploads from one start would both succeed. Every reader would have to resolve overlaps, DuckDB would count payments twice, and nobody would be made to compare the two.
With only the start in the name, the store picks a winner, and the loser reads it whole and compares. This needs one rule: a spool is trimmed only to the end of a stored segment.
The hash is chained record by record, so it is the same wherever the ends fall.

A new stream's first hash does not include its source shard's. If it did, every replica would have to hash every payment in order
to apply a split. The source shard's split record fixes the new shard's range and serial, and so its origin.

## Watermarks

As records, they would make an idle shard write files for ever, or fill its spool. So a watermark is a promise attached to a cursor. It goes in a segment's header, or for an idle shard in one small object
that is replaced. A stale leader can set that back, which only makes the archive look older. It also reveals lost final segments, which a hash chain cannot.

## Ranged reads

"Never accepted" rests on the absence of a row, so the choice of row group must be as well protected as the rows. Parquet's optional checksums cover neither the footer nor page headers. An index in a second file could not be
created atomically with the first, and one in the footer would need the whole footer read. Ours lies right after the magic number, where the first read finds it. A test flips a bit in every byte of both kinds of file,
and truncates them at every length: each answer is right or `Damaged`.

## Finding files

S3 can list from a given name, but a directory cannot, so names alone must lead to a short listing. Segments are filed by serial. Sealed files cover aligned spans of 1, 16, 256... periods.
With one length only, the decades before the ledger began, or a week switched off, would take a file for each period and shard, or stay unanswerable.

## What we found

- s3s-fs 0.14.1 checks `If-None-Match` and then writes, in two steps (read in its source). Two racing creates can both succeed, so the race test runs on a directory only.
- In a directory, finding a name taken does not prove it durable: its writer may have died before syncing the folder. The finder now syncs it before it lets a spool be trimmed. No test cuts power to show this.
- A directory store makes missing folders as it writes, so it would quietly refill an empty mount point. Every write first reads the manifest.
- One S3 test failed in its set-up with a connection reset. The tests reserved a port and then passed it to the server; most likely another test's child process held the reserving socket for a moment. The server now chooses its own port.
