# The feed

Subject: The feed

- **Decision:** A node follows a cursor of one place for each shard, by polling spools and the archive. Each batch names the place that it leaves and those that replace it.
- **Status:** Built. It has not been measured at 500,000 payments a second. A cut by serials is tested only in the model. Tokens now have [shares in groups](shares-of-the-feed.md), and [cursors name their epoch](cursors-name-their-epoch.md).
- **Key figure:** At 20,000 payments a second, a payment reaches the reader 130 to 170 ms after its timestamp at p99.
- **What lost:** Lanes that push to subscribers, a cursor that is only a time, relaying through the lanes' links, and reading whole segments. All lost on reasoning, and none was built.

## The problem

A merchant could not learn that it had been paid. The archive has every payment, but 10 s late, and a spool has only the last 10 s, on three nodes out of many.
A reader needs both, joined with no gap, while shards split and move.

## Options

**Push or poll.** A lane could hand each accepted payment to its subscribers, with no delay. It would then hold a queue for each, and need a second path for those who
fall behind. Polling every 100 ms has one path for the slow and the fast, keeps nothing in a lane, and makes batches by itself. It spends a tenth of the second that is allowed.

**What a cursor is.** A shard's timestamps ascend, so one watermark for each range would do, and it would survive epochs unchanged. But a spool and the archive are
addressed by position, so every reconnection would begin with a search of the archive. A place therefore has both. The search exists too, for `since`, and runs once.
The archive's own cursor would not do, since its hash is known only at the ends of segments.

**Who follows splits.** If readers did, every SDK would need to know of split records and epochs. Instead the node does, and a batch says "replace this place with those".
The Python reader's part in that is ten lines. Because a batch names the place that it leaves, the Rust reader also refuses any batch that would leave a gap.

**Where the bytes go.** Sending readers to the leaders costs the least, but fails behind a load balancer. Relaying everything costs a second trip. We do both: any node relays,
and a call may carry any part of a cursor, so a reader that knows the nodes goes to them. Relayed records use calls to the peer port, which can now be kept open. The lanes'
links were simpler, but half a megabyte would have queued in front of Raft's messages and been copied by two lanes.

**Which replica.** Whatever a replica has applied is committed, so any is safe. But a follower whose replies are lost hears heartbeats and no entries, and looks exactly like
one of an idle shard. So "nothing new" counts only from a leader, and a follower that has had nothing for 400 ms is checked against it.

**Reading the archive.** `segment_at` reads a whole segment and recomputes its hashes. A live reader is overtaken by a trim now and then, and would have read up to 32 MiB for
the last few records. It reads row groups instead, under their checksums, and leaves the hash chain to audits.

## Measurements

These were taken at da294ee, with six nodes and TLS on one machine that was busy with other work, so they are rough.
`tollgate bench --rate 20000` made the load, and `tollgate feed --since now --count` read it. A payment's timestamp comes before
its ack, so its age overstates the delay.

| reader | result |
| --- | --- |
| live, from all endpoints | aged 75 to 98 ms at p50, and 131 to 168 ms at p99 |
| live, through one endpoint | aged 76 to 87 ms at p50, and 130 to 150 ms at p99 |
| 1.4 million payments from the archive, on an idle cluster | 2.7 s, and 2.6 s of the nodes' CPU: under 2 µs a payment |

With a live reader at all endpoints, the nodes' CPU was 2% higher in one run and 6% in another. Two windows with no reader differed by 13% and 21%, so that bounds nothing yet.

## Tests

`crates/core/feed/tests/model.rs` reads random ledgers, with splits and both kinds of cut, in random pieces and with random crashes. It found that a reader which
followed a split in a shard that a recovery had dropped was then told that it had been rolled back. The scenario `feed` does the same to a
real cluster under faults, and the checker compares what the reader stored with what clients were told.
