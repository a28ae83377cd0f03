# Checkpoints, history, splits and snapshots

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
