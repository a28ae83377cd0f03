# After a power cut, every leader lists every stream

- **Outcome:** Partly fixed.
- **Test:** The last check of `a_stream_with_nothing_later_costs_two_listings`, which is expected to fail.
- **Cost:** None.
- **Still open:** If most witnesses have restarted, each node that leads a shard lists each stream twice in every store before it serves. So the stores' work grows with the square of the cluster. The first listing names all of a stream's folders, and so grows with the ledger's age.

With 4 billion coins in 216 shards on 126 machines, most shards refused for 30 to over 110 s after a restart of every process. After a second restart, some still refused at 4.5 minutes.
A trace of one store, a MinIO on twelve machines, showed about 370 listings and 450 reads a second, of 0.3 to 7 s each.

A shard cannot make do with its own stream. It must know what each later payment of *any* stream has done to its coins, or a start from a backup [could spend one twice](../decisions/stream-as-second-line.md).
While it waits, other shards add segments that it [must read too](late-shard-reads-its-absence.md).

We removed what was needless. The gains are calculated. Two restarts of the full ledger with no load then took 159 s and under 73.

| before | now |
| --- | --- |
| A node's shards were elected within 100 ms, but the first began a reading at once, so the others needed a second. | A reading of a bucket begins after 700 ms. |
| Two segments were dated together, and then eight. Busy streams have a folder for each, so that took 3 or 11 listings. | A folder is listed only if the one after it was all too late: 2 listings, and one for each later folder. |
| One failed call began the reading of all streams again. | That stream is tried twice more. |

The cure is for each stream to be listed once, by its own leader, and for the others to get the result. That needs a rule for when such a result is fresh enough, and a model of it.
