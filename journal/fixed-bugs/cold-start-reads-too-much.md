# After a power cut, each shard read every stream for itself

- **Outcome:** Fixed.
- **Test:** `cold_starts` shows that the shared reading finds the same losses. The time was measured with the tester's scripts, and has no test of its own.
- **Cost:** A shard may wait for a reading that is under way, and for one that reaches further back than it needs.

## How it showed

An independent tester of the core (a model) cut the power of a cluster with 192 shards, whose stores took 40 ms a call. Payments were refused long after every process was up. A shard that came back late also read all that the others had archived meanwhile, two files at a time.

## The cause

[The comparison with the archive](../decisions/stream-as-second-line.md) needs the recent payments of every stream. So the calls grew with the square of the number of shards.

## The fix

A node reads each store once for all its shards that are waiting. It reads up to 32 small segments at once, and dates only every eighth of a long run. With 192 shards the stop was 16.8 s, and is 12.9 s, in single runs on very crowded cores. [A late shard's wait](../open-bugs/late-shard-reads-its-absence.md) still grows with its absence.
