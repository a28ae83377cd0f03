# The witness process, and the nodes' client of it

- **Decision:** One thread reads every request, makes one synced write in place, and replies. Lanes write their own requests, and wake only for the reply that completes a quorum.
- **Status:** In use since 55168447. [The manual](../../docs/witness.md) describes it.
- **Key figure:** A mark's round trip took 510 to 710 µs at the median, where a bare TCP echo around one synced write took 330 to 520.
- **What lost:** Appending to a log, `O_DIRECT`, and waking the lane for every reply.

**Every timing here is rough.** The machine had 32 cores and a load average of 45 to 80.

## The floor

Each commit gains one round trip and one sync, and a payment with claims has two commits in a row. Nothing can remove either, so the floor is the network's round trip plus one 4 KiB synced write.
A lane's batch needs at least three writes and three reads at the node. A witness needs one read and one write for it, and a share of one wait and one synced write.

| a synced write of 4 KiB on ext4, two runs of 300 | p50 µs | p90 µs |
| --- | --- | --- |
| appended, `O_DSYNC` | 217, 241 | 298, 288 |
| **overwritten, `O_DSYNC`** | 130, 97 | 190, 156 |
| overwritten, `O_DSYNC` and `O_DIRECT` | 122, 122 | 195, 172 |

Overwriting halves the sync. `O_DIRECT` gains nothing by itself, and would need aligned buffers and a fallback.

`cargo run --release -p tollgate-witness --example mark_cost -- FOLDER` times the whole trip on loopback, with four marks in a request:

| p50 µs of three runs | |
| --- | --- |
| a bare echo around a synced write | 517, 441, 331 |
| the witness, with one node | 567, 713, 510 |
| the witness, with 21 nodes that each pause 1 ms between requests | 734, 795, 824, at 3.8 requests a sync |

Under `bench`, `strace -c` on the witness's thread counted 1,275 reads, 1,276 writes, 719 synced writes and 801 waits, and almost nothing else. That is the floor in system calls.
What is left above it is TLS, and one hop from the node's network thread to the lane. A lane that polled its own sockets would save that hop, but it waits on a condition variable today. We did not build that.

Two details keep the witness at one wake-up a batch. The desk is a task of a single-threaded runtime, so it queues behind every reader that the same wait woke. And it blocks that thread during the sync, so the next batch gathers in the sockets.

## What is on a mark's path in the node

The commit "Time marks and count turns, under three rules for waking a lane" traces every batch. These are from one lane, with three nodes at 20,000 a second, and one run of each rule.

| the lane wakes for | turns a second | batches a second | from its turn's start to the request, p50 µs | to the quorum's reply | until the lane takes that, p50 and p90 |
| --- | --- | --- | --- | --- | --- |
| every reply | 1,244 | 231 | 112 | 788 | 97, 1,241 |
| **the quorum's reply** | 1,344 | 257 | 88 | 973 | 48, 861 |
| the same, and all replication even if its round is near | 2,112 | 308 | 59 | 690 | 37, 85 |

No tick or pacer holds a request. One timer can hold a reply: replication gets no turn of its own within 1 ms of the lane's round, and that caught a fifth of the replies.
The third rule removes it for 57% more turns. We kept the timer, since the answers that the reply frees leave with that round anyway.

These runs cannot tell the first two rules apart. The second can only remove wake-ups, up to two for each batch.

## The file

A ring of records with one checksum each cannot tell a torn last write from a damaged one, and to drop a damaged one is to forget an answered mark under the same disk ID.
So each sector has its own checksum and the write's number. After a power cut every sector is valid, old or new, and a bad checksum is always damage. A disk that garbles a sector as it loses power is taken for damaged, which is safe.

A damaged file becomes a new disk. Refusing to start would need an operator, who could only delete it.

Compacting into a new file would pause for a large write and two syncs, at about the same moment on all three witnesses. With two halves, compaction is one ordinary write. A new file is made only when the state outgrows a quarter of a half.

## The copies in the archive

One object for each start would never be overwritten by a twin, but needs listings and deletions. We keep one object, and read it before each write. That also heals a store that has gone back, and keeps the witness from writing into an empty mount point.
At S3's list prices it costs about $15 a month for each witness and store.

The design has a start wait "until one store has answered". But a new mirror would answer first, with nothing. So a store that lacks the copy does not count, and a start waits a second for all stores.
A first start has no copy anywhere. We first thought to excuse a disk with no marks. But a witness whose first start has wrong credentials takes the founding seals, and after a restart it would stop the cluster for good. So the excuse is that no roster has named the disk.

## A mistake

The first channel reused the mesh's keepalive, and never told it of what it had read. So every channel closed after 2 s. No test lasted that long without repeating its requests, and the example above found it by hanging.
`a_channel_stays_open_for_just_as_long_as_its_questions_are_answered` now covers it.
