# A snapshot began again and again if a disk took over 5 s for one piece

- **Outcome:** Fixed.
- **Test:** the two tests of `old_starts/slow_files.rs`, on bare Raft groups. Each fails without the fix.
- **Cost:** A receiver that gets offers but no piece gives up after 30 s, and not after 5 s. A leader whose receiver answers heartbeats but has stopped asking puts off its next checkpoint for as long.

## How it showed

We found it while tracing [moves that crawled](bug-scenarios-share-one-disk.md). It was not their cause, and we have not seen it on real nodes.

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
