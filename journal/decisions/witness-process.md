# The witness process, and the nodes' client of it

Subject: Witnesses

- **Decision:** One thread reads every request, makes one synced write in place, and replies. Lanes write their own requests, and wake only for the reply that completes a quorum.
- **Status:** In use since 55168447. [The last sections](#in-detail-its-folder-and-ports) describe it.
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

## In detail: its folder and ports

The folder is like a node's, and runs with `tollgate node --config node.toml`. A `[witness]` section names the `ledger` and the archive's `epoch`. Of a node's other keys it uses those for
addresses, certificates, the data directory, the archive and logging, and `secure`.

| port | serves | to whom |
| --- | --- | --- |
| `peer_listen` | Marks, and its status | Nodes of that ledger and epoch, over mutual TLS |
| | All its marks, and retirement | Only a holder of `ca.key`, such as `tollgate restore` |
| `api_listen` | `/livez`, `/readyz`, and `/metrics` with the prefix `tollgate_witness_` | Anybody, over TLS if `secure` is set |

The metrics show how busy the ledger is, and nothing of any payment. Nodes [tell it of revoked certificates](../fixed-bugs/removed-node-is-let-in.md).

A witness's certificate can neither dial anybody nor answer as a node. A node checks the name in it against the cluster's view, so one process never fills two seats.

## In detail: a mark's path

1. At the end of its turn, a lane writes one request to each witness, on its own thread and outside the packet pacer.
2. One thread of the witness reads all requests that have arrived, makes one synced write, and replies. It writes nothing if no mark has changed.
3. The [thread that serves the node's links](../../docs/overload.md#threads) reads the replies. The one that completes a quorum gives the lane a turn.

A node dials a witness when it first needs it, and then at most 160 ms after each failure. It replaces a connection that is silent for 2 s, and doubles that time, up to 16 s, while new ones fare no better.
At most 32 requests wait for a dial, and 1 MiB waits for a witness that does not read. The rest are dropped, and the lanes repeat them.

## In detail: its disk

`data/marks` takes 516 KiB, and grows only when there are more than about 300 groups. It is overwritten in place, so a sync changes no metadata. [`synced_file.rs`](../../crates/server/witness/src/synced_file.rs) gives the layout. Its header names the cluster's [format](../../docs/upgrade-and-restore.md#upgrading).

| what happens | what the witness does |
| --- | --- |
| The last write was torn | Drops that write, which it never answered. |
| The file is damaged, even in its last write | Renames it to `marks.damaged`, and begins a disk with a new ID. |
| The file is missing | Begins a disk with a new ID. |
| The file is another witness's or another epoch's, has a later format, or is in use | Refuses to start. |
| A write or a sync fails | Exits without answering. |

## In detail: its copies in the archive

Each store has `epochs/EPOCH/witnesses/NAME.marks`, which readers of the archive ignore. Every second, the witness reads that object, takes any higher marks from it, and replaces it if it is behind.
That is two reads and one write for each store, and no payment waits for them. In a versioned bucket, let old versions under that prefix expire.

A new start counts in rosters that do not name it only once some store has shown it its copy. So **after a power cut of a whole trio, payments wait for one store**, and old disks on all three are noticed.

If no store has its copy, the witness writes one only if no roster has named that disk, or once a roster names the new start. So if the copies are lost and the whole trio restarts, it waits until they are put back,
or for a [restore](../../docs/upgrade-and-restore.md). A witness with no `archive` keeps no copy and makes no such check.

The copies may be as old as the disks. So once most of a shard's witnesses have restarted, its leader also asks the archive for the record after its last. It answers `no_majority` until one store has replied, and goes on refusing, with `archive_mismatch`, if any has that record.

## In detail: a lost disk

A witness on an empty disk counts once a roster names it, which takes moments while the other two keep running. If one of those restarts first, its disk could be an old one, and a mark could be on neither.
So the groups refuse, and `awaiting_witnesses` names the lost disk. `tollgate witness abandon --yes`, with no names, states that no running witness's disk has gone back, and they go on.

## In detail: retirement

A retired witness takes no mark and counts nowhere, for good. It retires when a restore tells it to, or when it finds the next epoch in any store. That outlasts a restart.
