# The history store

Subject: Disks and memory

- **Decision:** Accepted payments are stored in sorted runs of our own, merged 32 at a time.
- **Status:** The runs are in use. They are now [grouped by expiry and dropped](horizon.md), and only small ones are merged.
- **Key figure:** A row costs 1.4 µs and 74 bytes of writes, against 4.5 µs and 107 bytes with a tuned `fjall`.
- **What lost:** `fjall`, which could also open damaged files without an error and without any rows.

## Background

Every accepted payment leaves a 40-byte row for good. At the target a node inserts 250,000 rows a second and
looks up about 80,000, on the threads that apply the log. So a row must be cheap, a look-up must not wait, and
rows must be rewritten seldom, because the log wants most of the disk.

All figures are from `cargo run --release -p tollgate-storage --example history`: four lanes; for six inserts
one miss and one hit, nine hits in ten of a recent row. A *round* is 600 inserts with their look-ups. CPU is the
whole process's, and includes about 0.1 µs of making up IDs. The machine was shared and busy (load 7 to 70 on
32 cores), so the longest rounds include waiting for a core. Each line is one run. All files stayed in the page
cache: a look-up that has to go to the disk was not measured.

## First: fjall (a895358)

It had won the comparison of libraries, with sorted ingestion. We put a fixed-size buffer for each lane in
front of it, which is frozen when full and sorted elsewhere; that part has stayed.

24 million rows at 250,000 a second. "First" and "last" are sixths of the run.

| store | CPU µs a row, first → last | bytes written a row | longest round |
| --- | --- | --- | --- |
| fjall, merging at 4 fresh runs (its default) | 3.0 → 6.3 | 271 | 309 ms |
| fjall, merging at 32 | 2.7 → 4.5 | 107 | 189 ms |
| own runs, merged 8 at a time | 1.0 → 1.4 | 104 | 33 ms |
| **own runs, merged 32 at a time (390f121)** | 1.0 → 1.4 | 74 | 21 ms |
| own runs, merged 128 at a time (so never, here) | 1.0 → 2.3 | 41 | 19 ms |

Reading fjall 3.1's source gave likely reasons, and no setting that removes them:

- It merges only by levels, so each batch of random IDs rewrites a whole level. Its configuration refuses a
  strategy of ours.
- Each ingestion and merge syncs a new manifest while it holds the lock that every read takes.
- It cannot drop a range that shares files with others, so forgetting a shard means a tombstone for each row.

The test that damages stored files settled it. In 1,123 cases on fjall's files, two (its `current` file deleted,
or zeroed) opened without complaint and **without any rows**, which for us is a wrong "not found". Thirteen
more ended in a panic or the wrong kind of error, and the next one aborted the process.

We would rather use a library. But rows that have one size and never change need very little of one: no
versions, tombstones, journal or block cache. What we wrote in its place is about 600 lines, on the same
checksummed file format as checkpoints.

## Now: sorted runs, merged late

A miss costs one cache line for each run, so many runs are bearable. 32 at a time writes a row twice in a
node's first 200 million rows and three times after that (once more if checkpoints cut its run very short).
8 wrote 40% more for about the same CPU; 128 made look-ups expensive. Merges are held to 40 MB/s.

We guessed that the work would be in sorting and merging. A profile put a quarter of it in probing filters, and
about a tenth in sorting and merging. Inlining the probe (d037e9c) saved about 15%, in two runs side by side.
Probing sixteen filters before looking at any answer gained nothing more, and was not kept.

As many rows as a 30-minute soak gives a node, 90 million, at 500,000 a second (d037e9c):

| rows, millions | 15 | 30 | 45 | 60 | 75 | 90 |
| --- | --- | --- | --- | --- | --- | --- |
| CPU µs a row | 1.07 | 1.20 | 1.26 | 1.31 | 1.29 | 1.33 |
| bytes written a row, so far | 72 | 77 | 78 | 81 | 81 | 82 |

We wanted CPU to grow by at most 15%. It grew by 25% from the first sixth and by 11% from the second; the
first sixth starts with no runs at all. That is 0.8 µs a payment over three replicas.

## What it costs

- Memory: 2.25 bytes a row for filters and indexes, for good. That is 10 GB a day on a node that takes
  50,000 rows a second, so a long history needs more nodes, or filters for old runs that stay on disk. The
  latter is not built.
- A forgotten range is hidden at once, but a run is rewritten only when a quarter of it is forgotten.
  Rewriting at every move would copy a node's whole history for each shard that leaves.
- Damage to a block of rows is found when it is read or merged. Nothing scrubs old runs.

## In detail: the history on disk

A node keeps the rows of all its shards in sorted runs, each with a Bloom filter in memory: 48 bytes of disk and 2.25 of memory a row. A run holds IDs of one
**group**, so a look-up consults only the runs of that group. Each 64 s of expiries belongs to one of 128 groups, in turn. With the usual
lifetimes a group therefore holds a single 64 s, and expiries that lie hours or years apart make no more groups.

A run is deleted when most of its rows are below the horizons of their shards, after any others have been copied to a new run. A group's
runs of under 32,768 rows are merged whenever there are eight. So whatever expiries clients choose, a node has at most 896 small files,
and one more for every 32,768 rows. The code is in [`history/`](../../crates/server/storage/src/history/mod.rs).

The manifest names the checkpoints that were in place when rows were last freed. A node that starts with an older one reports damage, since replaying from there would miss rows.

So a node keeps a payment for about its lifetime, plus 3 minutes, plus the time until the next checkpoint. Clients choose the
lifetime, but cannot make it longer than `max_lifetime_s`, or an hour more [while a shard's clocks are in doubt](../../docs/architecture.md#expiry).
