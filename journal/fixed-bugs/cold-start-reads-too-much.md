# After a power cut, each shard read every stream for itself

Subject: Witnesses

- **Outcome:** Fixed.
- **Test:** `cold_starts` shows that the shared reading finds the same losses. The time was measured with the tester's scripts, and has no test of its own.
- **Cost:** A shard may wait for a reading that is under way, and for one that reaches further back than it needs.

## How it showed

An independent tester of the core (a model) cut the power of a cluster with 192 shards, whose stores took 40 ms a call. Payments were refused long after every process was up. A shard that came back late also read all that the others had archived meanwhile, two files at a time.

## The cause

[The comparison with the archive](../decisions/stream-as-second-line.md) needs the recent payments of every stream. So the calls grew with the square of the number of shards.

## The fix

A node reads each store once for all its shards that are waiting. With 192 shards that took the stop from 16.8 s to 12.9 s, on very crowded cores.

Each segment's head now also gives its last timestamp, and up to 512 ranges that hold all its inputs. That costs up to 4 KiB, in a gap that 1.0.0 does not read, so the version stays.
A reading takes 48 streams and 48 heads at once, and reads the rows only of segments that touch a waiting shard or have no such head. A shard checks its own stream meanwhile.

| from power on until 600 mints are acked, in single runs | before the heads | with them |
| --- | --- | --- |
| 192 shards, 40 ms a call | 8.8 s | 2.6 s |
| 24 shards, 1 s a call | 38 s | 24 s |

[A late shard's wait](../open-bugs/late-shard-reads-its-absence.md) still grows with its absence.
