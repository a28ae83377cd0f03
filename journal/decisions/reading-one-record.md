# Reading one payment back

Subject: The archive

- **Decision:** `/record` asks a replica on its own node if there is one, remembers listings, reads one small row group, and decodes one row. Reads that come together share a thread.
- **Status:** In use. The aim of 200 µs is met only with 384 requests at once, and segments that are not compressed.
- **Key figure:** A record took 1,201 µs of the servers' CPU, and takes 160 to 173. With 24 at once it took 1,310, and takes 229 to 262. From compressed segments it takes 205 and 282.
- **What lost:** Nothing that was built. The remaining steps are below.

## The problem

Each record listed up to nine folders, read 256 KiB, and copied every payment in it. From a spool it decoded a whole page, and a home served only 250 of those a second. It also kept its turn at the archive while it asked the home.

A script asked three nodes over HTTP for random archived mints, for 2.5 s. Files were in memory, builds shared the machine, and the runs with 384 at once were being profiled. Each cell is one run, and counts all the servers' CPU.

| each on top of the last | µs, 384 at once | a second | µs, 24 at once |
| --- | --- | --- | --- |
| 8dd51726 | 1,201 | 3,200 | 1,310 |
| Listings are cached, and one payment is copied | 716 | 3,600 | 1,045 |
| One call for a range, one row decoded, and a shorter turn that begins after the home has answered | 497, 467 | 12,900, 10,800 | 908, 755 |
| Row groups of 64 KiB, and the home is asked from the API's thread | 416 | 11,400 | 830 |
| For comparison, a status in the same runs | 79 to 96 | 13,000 to 18,000 | 172 to 238 |

Smaller row groups cost each payment 1.5 bytes a store, and raised its encoding from 0.57 µs to 0.64.

## Fewer wakings

A record was still a status, a second question to the home, a read, and a check that the directory is still the same one. With two timers, that woke threads about a dozen times, at 10 to 20 µs each on this virtual machine.

The method is the same, with priority over the builds, and each change behind a switch. The machine has IFMA. Its idle nodes use 0.21 cores, which are counted: that is 13 µs of the last row, and 90 of the first with 24 at once.

| | µs, 384 at once | µs, 24 at once | a second, 24 at once |
| --- | --- | --- | --- |
| efbd08f3, in a busy and a quieter minute | 422, 296 | 807, 644 | 2,200, 2,400 |
| Rations keep a pace, with no timer for each read | 288 | 652 | 2,300 |
| That, and reads that come together share a thread | 190 | 507 | 2,700 |
| The pace, and the node's own replica is asked in place of the status and the home | 246 | 264 | 16,700 |
| All three | 160, 171, 173 | 233, 229, 262 | 14,100, 15,800, 12,000 |

- The pace gained nothing by itself.
- Three nodes have every replica. A node of a large cluster mostly has not, and then the third row holds.
- Any replica may say that a payment is accepted, since it applies only what is committed. If it does not list the payment, the status decides as before.
- A batch that takes over 1 ms is waiting for a disk, and its other reads then get a thread each.

## What is left

With the payments of a segment compressed by zstd, one run gave 205 and 282 µs, and one that was profiled 246 and 323. Decompressing took 10% of the profile.
Another 6% went on zstd's context, which Parquet's reader makes anew for each read. Keeping one is the next step.

With 24 at once, the archive's threads take half, and a third of that is still waking. We did not build these:

- **Asking a remote home before the status.** Questions to a dead node would hold the turns that all shards share.
- **One call for the read and the check of the directory.** It would save two wakings of six, but every path to an answer would have to prove that its last read was checked.
- **Smaller row groups.** Reading and checking 75 kB takes about 35 µs. Halving that would make every payment pay for the few that are read back.

## A single payment over HTTP

Three nodes of `up` with four cores each were sent 120,000 transfers, 768 at once. The API's threads took 49 µs for each at efbd08f3, and 46 after these changes, which do not touch that path.
Nearly half is the kernel's, for one read, one write and the client's waking. No function of ours has 1%. We left it, since a batch takes 7 µs a payment.

## In detail: reading a payment back

The home sends a whole payment from its spool, at up to 250 a second for each node. Otherwise it gives the payment's serial, by which the node finds it in the archive. Below the horizon, the sealed file has the serial.

A payment accepted just before a split stays in the source shard's spool. If the two shards have already moved apart, reading it back waits for the next upload, normally 10 s at most.
