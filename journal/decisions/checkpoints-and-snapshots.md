# Checkpoints, history, splits and snapshots

Subject: Replication, splits and moves

- **Decision:** A checkpoint walks the slots while the shard runs, and undoes concurrent changes in the copy. History rows carry a serial
  number. Followers pull snapshots.
- **Status:** In use, except that a checkpoint now walks the parts of [a new coin table](coin-tags.md#the-table) and not slots,
  and 4 million coins now take 96 MB. [splits.md](splits.md) has the present design of splits.
- **Key figure:** Stopping to copy a shard of 4 million coins (300 MB) would pause it for hundreds of milliseconds, by estimate.
- **What lost:** Stop and copy, `fork`, copy on write, fuzzy checkpoints, and flushing history only with a checkpoint. None was built.

## Background

These four decide each other's shape, so they were designed together. The options that lost were ruled out by arithmetic
and not built; the figures for them are estimates.

## Copying a shard that does not stop

A shard of 4 million coins is 300 MB. It must be written out every so often, with p99 under 100 ms and at most 120 bytes of
memory a coin, of which the coins themselves take about 90.

| option | why not |
| --- | --- |
| Stop and copy | Some hundreds of milliseconds, most of it page faults, and twice the memory. |
| `fork` | The same page faults, spread over every thread. The simulator could not run it. |
| Copy each slot when it is first written | IDs are random, so the first few thousand payments touch every slot. It is "stop and copy" in disguise. |
| A fuzzy checkpoint, repaired by replay | A Commit reads several slots, so it cannot be judged again against slots of different moments. |
| **Walk the slots; note changes ahead of the walk, and undo them in the copy** | |

The walk runs on the lane's own thread, half a mebibyte at a time, at a set rate. It needs no lock, and its memory is the changes
made meanwhile.

## History that runs ahead

Coins come back from a checkpoint and history from its own store, so after a crash history can be ahead. A replayed Commit would
then look like a duplicate, and its outputs would vanish.

The obvious cure is to flush history only with a checkpoint, atomically. That ties memory for recent IDs to the checkpoint interval,
and needs a store for each shard, to be divided at a split.

Instead each row holds the count of payments that its shard had accepted, and a shard ignores rows beyond its own count. A new shard
carries on from its source shard's count. Every replica derives the same row, so a row is a plain fact: it can be flushed at any time,
written twice, or left over from an earlier replica. One store serves the whole node, and a split does nothing to it.

The first idea was to store the log index. It fails for two copies of a payment in one entry: a row with the current index may come
from this pass or from the one before the crash.

## A split that writes nothing

A split only hands over slots in memory. The new shard's state on disk is then its source shard's old checkpoint and log, so the source shard is
pinned until the new shard has written a checkpoint. A shard that the cluster starts with is created by the same code, from an empty state. [splits.md](splits.md) has the rest.

The new shard stays on its source shard's lane, which is why a group's name holds a lane key. Handing a live replica to another thread would
balance lanes better, at the cost of a second protocol inside the node.

## Snapshots are pulled

The leader offers its checkpoint after every heartbeat and remembers nothing. The receiver asks for each piece, so the rate limit,
the retries and the timeout are all in one place, and a change of leader does not disturb the transfer. When the checkpoint is in
place the replica starts Raft anew on it, by the path that a restart takes. A crash at any step is then a restart like any other.

## In detail: what a node stores

- **The log** of all the node's groups is one series of files, synced once for each [round of packets](../../docs/overload.md#packets-and-links). An entry is a packed batch of writes, and a Commit
  holds the whole signed payment.
- **A coin** is 24 bytes of memory: its amount, and a **tag** made of the first four bytes of its ID and a keyed hash (SipHash) of the
  rest and the owner. An input states all of those, so that is enough to check it. Only nodes have the key, which `tollgate init` draws, so
  clients can neither search for colliding tags nor choose places in the table. No two claims may have one tag.
- **The coin table** is a sorted list of hash tables, or parts, each for a range of tags and of at most 60,000 coins. Growing,
  shrinking and splitting copy at most one part at a time, even if clients put every coin in one slot.
- **A checkpoint** is a file with the shard's state at one log position, after which the log before it can be dropped. It is written
  a part at a time, between entries. Changes to parts that are not yet copied are noted and undone in the copy, so the shard neither
  pauses nor doubles its memory.
- **The spool** holds the accepted payments that are not yet in the [archive](../../docs/architecture.md#inside-a-shard). Its full pages are
  files of their own, which a checkpoint names and does not copy.
- **History** is one row for each accepted payment, kept until the [horizon](../../docs/architecture.md#the-horizon) has passed it. A row holds a serial number: how many payments its shard
  had accepted by then.

A checkpoint is due when the shard's log has grown by `checkpoint_after`, and by twice its state. It is due sooner if a restart would replay more than 256 MiB on each core, and more than [half the states' size](quicker-starts.md).
Checkpoints, pages and the archive's segments are written past the page cache, a megabyte at most at a time, so that the log's syncs do not queue behind them ([why](background-writes.md)).

A start loads each checkpoint and replays the log that follows it, for [several shards at once](../../crates/core/multiraft/src/host/replay.rs). The node opens no
stream to a client until it has also applied what it missed.

Rows of history outlive the state that wrote them. So each is stored under its [**author**](../../crates/core/multiraft/src/authors.rs), a number that is new for every state that a node
restores or fetches, and a state counts only the authors that it was built from, each up to a serial. For example, a replica crashes at serial 120 with a checkpoint at 100.
It ignores the rows from 101 on, and writes them again under a new author. Otherwise it would take a replayed mint for a repeat, and create no coins.

## In detail: snapshots

A **snapshot** is another replica's checkpoint, with its pages and its history. Every replica keeps the log for a member that has been silent for up to a minute, but no further back than
its previous checkpoint. The leader's heartbeats say how far that is, since any follower may lead by the time that the member is back.

A follower that is further behind abandons any checkpoint of its own, and fetches a snapshot one piece at a time, at a limited rate. It gives that up if its log grows meanwhile.
It keeps the new pages apart until it installs them, but a page that it has already takes its room only once, if the file system has hard links.

A snapshot is **urgent** if the shard cannot commit without it. The limit is then lifted, up to four pieces are under way at once, and the leader abandons a checkpoint that would replace it.
A lane fetches at most two snapshots at once, and an urgent one may replace one that has been stuck for 5 s. Urgent ones [take turns](../../crates/core/multiraft/src/replica/snapshot.rs), so that none is displaced for ever.
