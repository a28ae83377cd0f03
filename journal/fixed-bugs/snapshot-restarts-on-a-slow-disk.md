# A snapshot began again and again if a disk took over 5 s for one piece

Subject: Replication, splits and moves

- **Outcome:** Fixed.
- **Test:** the first three tests of `old_starts/slow_files.rs`, on bare Raft groups. The first two fail without the fix, and the third without the change that the review made.
- **Cost:** A receiver that gets offers but no piece gives up after 30 s, and not after 5 s. A leader whose receiver answers heartbeats but has stopped asking puts off its next checkpoint for as long.
  A receiver that takes 5 to 30 s for every piece now puts it off for the whole copy, as a quicker one always did, and the leader's log grows meanwhile.

## How it showed

We found it while tracing [moves that crawled](scenarios-share-one-disk.md). It was not their cause, and we have not seen it on real nodes.

A node has one thread for its checkpoints, pages and history. Each piece of a snapshot waits in that thread's queue twice, to be read at the sender and to be written at the receiver. Each lane may have a checkpoint in that queue,
and even a tiny one takes about eight syncs in a row. So by our arithmetic a node with eight lanes, whose syncs take 80 ms, can keep a piece waiting for 5 s.

## The cause

Both ends took 5 s of silence for the other's death.

- If the sender's disk was slow, the receiver gave up, took the next offer, and asked for the first piece again. The move or repair never ended while the disk stayed that busy.
- If the receiver's disk was slow, it asked for nothing meanwhile. The sender then replaced its checkpoint if another was due, and the receiver had to begin again.

## The fix

A leader repeats its offer each time that the receiver answers a heartbeat, so the offers show each end that the other is alive. While they go on, the receiver waits up to 30 s for a piece, and the sender keeps its checkpoint for up to 30 s after the last request.

The limit is still 5 s if the offers stop or name another checkpoint, if the receiver has no room for a piece, or if another member needs a newer checkpoint. A receiver still turns to another sender after 1 s.
Only timeouts have changed, and nothing about what is installed.

## Review

An independent reviewer found that the longer wait could stall a third shard. A lane fetches two snapshots at a time. If both came from a node that went on offering them but read no piece, they kept their places for 30 s,
and a snapshot that another shard's majority needed could not begin. Now an urgent offer takes the place of a fetch that has had no piece for 5 s. The exception is an urgent fetch from the same node, since the two wait for the same disk.
Three urgent snapshots from different nodes could still [displace each other](urgent-snapshots-displace-each-other.md), which has since been fixed too.

A lost piece or request does not wait for either limit, since the receiver asks again within 2.5 s. A sender that has replaced its checkpoint says so in its next reply, which ends the fetch.

A second reviewer read `make_room_for_fetch` and `yield_stalled_fetch`, ran nothing, and found them sound. At most one fetch yields to an offer, and never one that is being installed or that waits only for its own disk.
Room is made before the offer is checked, so an urgent offer that is then refused can end a stalled fetch for nothing. That fetch has had no piece for 5 s, and so would have ended before this fix too.
