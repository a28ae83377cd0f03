# After a power cut, every leader listed every stream

Subject: Witnesses

- **Found by:** its developers (models), on the full ledger.
- **Outcome:** Fixed. [The full ledger](../decisions/where-the-time-goes.md#restarts) served after 18 to 35 s, where it took 4.3 minutes. [A late shard's wait](../open-bugs/late-shard-reads-its-absence.md) still grows with its absence.
- **Test:** `leaders_list_only_their_own_streams_after_a_power_cut` counts the readings, bounds them by the time that has passed and wants some to be shared, and `a_process_that_starts_does_not_repeat_a_slow_listing_many_times` the second requests. `a_shard_that_went_back_learns_so_from_its_readers_and_does_not_believe_those_with_old_copies` and the model `cold_start` check the rules.
- **Cost:** A small cluster with buckets starts under a second later. A frozen reader costs 2 to 5 s. A listing of notes or of copies of marks that meets a broken connection is made again after 3 s, and not 0.2.

## How it showed

With 4 billion coins in 216 shards on 126 machines, most shards refused for 30 to over 110 s after a restart of every process. After a second restart, some still refused at 4.5 minutes.
A trace of one store, a MinIO on twelve machines, showed about 370 listings and 450 reads a second, of 0.3 to 7 s each. In a later run the stores answered 429.

## The cause

A shard must know what each later payment of *any* stream has done to its coins, or a start from a backup [could spend one twice](../decisions/stream-as-second-line.md). Each node that led a shard listed every stream twice in every store to find out. So the stores' work grew with the square of the cluster.

A first attempt only removed what was needless. A reading waited 700 ms for the node's other shards, listed no folder before it had to, and tried a failed stream again by itself. Two restarts of the full ledger then took 159 s and under 73.

There was a second cause, which showed only once we made the stub store four times slower. Every process lists two small folders when it starts. If that took over 200 ms, it was made again ten times a second, on the guess that the connection had broken. So slow listings kept themselves slow.

## The fix

[One node reads each store for all](../decisions/one-reader-after-a-power-cut.md), and reads only the end of a segment that began before the cut. A second listing waits 3 s, or twice the store's recent latency.

The check that was expected to fail demanded that one reading make fewer listings than there are streams. A reading still lists each, so the test above demands that no leader reads for itself.
Its first form bounded the leaders' metric of listings, and failed on its second run. That metric also counts other work: in six runs in which no leader read, it was 470 to 1,197.
