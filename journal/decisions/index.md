# The index

Subject: The index and webhooks

- **Decision:** Readers of the feed only append to an inbox. Once every reader has passed a time, the inbox is settled up to it, in order, into coins and into entries with running totals.
- **Status:** Built. It meets its aims for throughput and webhooks. Under 25,000 payments a second, a balance's p99 meets 5 ms among 500,000 owners, and just misses it among 10 million.
- **Key figure:** Among 10 million owners, the default four SQLite files take 34,000 `retail` payments a second, and one PostgreSQL server 39,000.
- **What lost:** Applying payments as they come, a reader for each database, and a cache of tokens with a time of its own. These lost on paper, and were not built.

## The problem

To learn its balance, a shop had to read everybody's payments. The index must do that once for 30 million owners, survive kills, follow a restore, and answer in 5 ms for a merchant with a million coins.

The feed makes three things hard. Shards come in no order, so a child can come before its parent. Readers divide the IDs while databases divide the owners, so every reader writes to every database, and no transaction spans two.
And a restore takes back payments that were already read.

## Options

| option | why not |
| --- | --- |
| Apply each payment as it comes, to a table of balances. | A balance can be negative for a moment, and is the ledger at no time. Spends need tombstones. Readers fight over a busy merchant's row. A past balance is a sum over the owner's history, and a late payment lands in a page that was already read. |
| A reader of the feed for each database, with `owner_range`. | Each cursor is then simple, but the nodes read every record once for each database. |
| Exact cursors, so that nothing is written twice. | After a crash between two databases their cursors may be incomparable. It needs a merge of watermarks for each range, and any mistake counts money twice. |
| **An inbox that may hold duplicates.** | Chosen. It costs one more write, but in rows of up to 2,000 postings. One transaction moves the settled time, and takes only later postings, so reading again is always safe. |

Settling in order gives the rest for free: entries are only appended, each carries its owner's totals, and a balance at any time is one seek. A coin that is made and spent within one window is never written.

The price is freshness. An answer is only as new as the slowest shard's watermark. So webhooks are queued by the reader, and not by settling, and idle shards are hurried.

**Going back** is one operation, for a restore and for a change in the number of readers. A coin's making and spending cancel in either order, so undoing a payment is applying it with inputs and outputs swapped, in any order.
The same rule handles covered coins, which are spent and never made. Any reader that sees an epoch begin rewinds a database that is still in the old one. The feed's refusal of a cursor would not be enough, since a session may have started from another database's earlier cursor.

**Tokens** are judged by a node, by their hash, and [for as long as its lease lasts](#lending-the-lease). A cache of one second would save a round trip, but would let a revoked token read after `revoke` had returned. The hash also lets a webhook stop with its token, without the index keeping a secret that can pay.

**Webhooks** are leased by hook, and not by delivery. In one queue by due time, a dead receiver's backlog would have to be stepped over by everybody.

**Libraries.** `rusqlite` and `tokio-postgres` under a thin layer, and not `sqlx`, whose `Any` driver has neither arrays nor `COPY`. A statement is written once, and takes a table of rows: `unnest` in PostgreSQL, and a loop in SQLite.

## Measurements

All are from the `quick` profile on 32 cores with a load average of 100 to 390, so wall times say little. The runs had a million owners, a million coins and 300,000 payments.

| run | payments a second | CPU for each |
| --- | --- | --- |
| One PostgreSQL, fd24dee4 | 18,157 | not measured |
| One PostgreSQL, d0819d28 | 16,419 | 82 µs in the server, 27 µs in the index |
| SQLite, fd24dee4 | 3,028 | not measured |
| SQLite, d0819d28 | 941 | 143 µs |
| SQLite, settling 100,000 postings at once instead of 20,000 (kept) | 1,856 | 114 µs |

- At 82 µs, eight partitions bound one server to 97,000 a second, less the skew of the busiest merchant and the waits for the disk.
- Balances asked one at a time, on a small SQLite index, took 0.68 ms at the median and 5.9 ms at p99.
- At 1,000 balances a second beside the workload, PostgreSQL's run fell behind, with a median of 17 s, and webhooks had a p99 of 13 s. A balance makes five round trips to the server on one of 16 connections, and each waited for a core. Pipelining them is the next step if a quiet machine agrees.
- SQLite is bound by pages, and not by rows. Owners are random, so each posting dirties about one leaf of the entries' index and one of the coins, and each is written twice. It wrote 8 GB to settle a million minted coins.
  At 114 µs, nearly all on one thread, it would take about 9,000 a second, and so miss the aim of 10,000. Offered 3,000 on the busy machine, d0819d28 fell behind: balances had a p99 of 1.6 s, and webhooks of 115 s. With the larger transactions, and offered 2,000, which was also more than it took there, those were 21 ms and 18 s.
- Another page size does not help SQLite. Inserting random keys among 2.5 million, 20,000 to a commit, took 37, 26, 29 and 30 µs each with pages of 1, 2, 4 and 16 KiB, and wrote 6.7, 7.2, 11 and 26 kB.

## At full size

Each row is one run of `tollgate-index-bench` with 10 million owners. Everything shared a virtual machine with 32 cores and no IFMA, which ran nothing else. The two commits ran on different machines.

| database | commit | payments a second | aim | then under | balance p50 / p99, ms | the merchant's p99 | webhook p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| One PostgreSQL | 8dd51726 | 42,364 | 25,000 | 21,182 | 3.2 / 13.1 | 12.9 | 240 |
| Two PostgreSQL | 8dd51726 | 137,199 | 1.7 times one | 68,599 | 4.8 / 21.2 | not kept | 410 |
| One SQLite file | 8dd51726 | did not finish in 330 s | 10,000 | | | | |
| One PostgreSQL | 59751efa | 35,787 | 25,000 | 25,000 | 2.1 / 10.3 | 10.2 | 244 |
| Four SQLite files | 59751efa | 19,881 | 10,000 | 9,940 | 1.2 / 5.5 | 5.6 | 2,158 |

- Between the commits, b98e3e40 made a balance one statement instead of five, and gave balances their own runtime. We did not time the two changes apart. The p99 is still twice the aim of 5 ms, and we have not traced it.
- Single runs on different machines cannot tell whether the fall from 42,364 to 35,787 is noise. Nor do we know why two servers took 3.2 times what one did.
- One SQLite file wrote over 13 kB a payment in a run on another machine. With a cache and a log of 1 GiB it did not finish either, though on a noisier host. We did not keep that change.
- Four files cost the index 101 µs a payment. Their webhooks have a median of 361 ms, and miss the aim of 1 s at p99.

## Making the default fast enough

The disk wrote 840 MB/s in order, but synced 32,768 scattered pages in 0.95 s. That is one checkpoint, and a commit made it while it held the file's only writer, which a webhook needs three times.
So there are two limits: about 35,000 scattered pages a second for a disk, and one core for a file.

| change | how it was measured, on a busy machine | before | after |
| --- | --- | --- | --- |
| One tree for an owner's coins, entries and labels (8e123503) | Pages for a payment, in the store alone, with a million active owners among 11 million | 3.9 | 2.4 |
| That, with checkpoints on their own thread, and syncs only for webhooks' settings (dea941cf) | The writer's CPU for a payment, in the same runs. We did not time dea941cf alone. | 159 µs | 114 µs |
| Four files instead of one (04c599f8) | Payments a second. The one file had a million owners, and the four had 10 million. | 11,233 | 20,511 |
| | Webhooks' p99 under 10,000 a second, in the same runs | 2,298 ms | 1,284 ms |
| The files take turns at their checkpoints (2ba55884) | The same. Payments a second rose to 24,243. | 1,284 ms | 353 ms |

On a quiet machine at full size, four files then took 33,960 a second instead of 19,881, and webhooks' p99 fell from 2,158 ms to 243. One file was not run at full size again.

- **Checkpoints in the background are not enough.** We expected them to end the stalls. But the log starts again only while the writer waits, and four files that fill together made that last pass beside each other's first.
- **A smaller cache lost.** Much of the profile is misses in SQLite's page cache, so we tried 16 MB for 256. It spilled, wrote half as much again, and took 120 µs for 87. `mmap` saved three reads for each payment, and no time: 92 µs.
- **Whole entries in the one tree** lost on paper. At 330 bytes each they would split pages so often that nothing is saved, so the tree holds only their keys.
- **A balance's tail is mostly the token check.** Timed by itself beside the balances, its p99 was 3.2 ms to their 4.97 under 10,000 payments a second, and 5.7 to 9.0 under 25,000. On the busy machine, balances had a p99 of 6.7 to 8.2 ms.
  A node could lend the index the rest of its lease on credentials. That would help only a token that asks often, and adds a rule of safety, so we did not build it at first.
- An index was killed 24 times under 10,000 payments a second. It then had as many entries as one that was not, and its coins and balances added up to the audit's.

## Lending the lease

`revoke` waits out every node's lease on credentials. So with its answer a node now says how much of its lease is left, less an eighth for the index's clock, and cut short by the token's expiry.
The index counts that from before it asked, and so stops relying on the answer before the node itself would. It keeps no refusal.

With one PostgreSQL server, 500,000 owners and 25,000 payments a second, on 20 cores of a busy machine, a balance's p50 and p99 were 1.3 and 6.2 ms, and 1.2 and 7.2. With this they were 0.7 and 3.4.
Among 10 million owners they were 0.9 and 5.6, in one run of 12 s. We have not traced that tail.
The benchmark asks with one token. One that asks less often than every 4 s gains nothing.

## Wrong guesses

- **One question hurries a shard.** It was asked once, as the second ended, and `wait_for` still took 2.9, 5.0, 5.2, 0.8 and 4.9 s on an idle ledger. The leader reads its clocks only now and then, and did not yet know that the second was over. It is now asked until its watermark has passed, and eight waits took from 0.4 to 2.6 s, with a median of 0.8 s.
- **A later ack has a later timestamp.** A test assumed so of two mints on different shards. Only a parent and its child are ordered.
- **A round trip for each hook is cheap enough.** It would bound a sender to a few thousand rounds a second, so d0819d28 leases and ends all of them in one statement each. That gain was not measured.
- **A dead receiver costs only sockets.** One whose name server is silent would also hold a thread of the shared pool for each delivery. Each name now has one look-up at a time, on its own thread. This was found by reading, and has no test.

## Left out

- Entries are never pruned, and the number of databases cannot change in place.
- A database that comes back holds up the others while it catches up, since they share a reader.
- Webhooks' settings have [a log of their own](log-of-webhooks.md).

## In detail: readers and the inbox

Each reader appends to an **inbox** in every database, together with its cursor and the webhooks to send. Once all readers have passed a time, the inbox is **settled** up to it:
sorted, rid of duplicates, and turned into coins, and into entries that each carry the owner's running balance.

A load from an export that is cut short starts again, and `--from-export` does nothing once the databases have their tables.
The webhooks of a process that is killed while it sends them wait for up to 20 s.
