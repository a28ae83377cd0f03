# After a power cut, one node reads each store for all

Subject: Witnesses

- **Decision:** Leaders ask one node for the payments that they must [compare themselves with](stream-as-second-line.md). It reads in rounds, and a round serves only the questions that came before it.
- **Status:** In use. On [the full ledger](where-the-time-goes.md#restarts), every shard served after 18 to 35 s.
- **Key figure:** With 216 shards on 36 nodes and slow stores, every shard served after 10 to 14 s and about 4,000 listings of streams. Before, that took 32 to 53 s and 19,000 to 35,000.
- **What lost:** Each leader lists its own stream for the others, one reading that serves the whole start, and a summary in the stores.

## The problem

[Every leader listed every stream](../fixed-bugs/cold-start-lists-every-stream.md). The check guards against a double spend, so a shared result must show all that a shard's own reading would have.

## The rules

A node leaves a new probe in the store, and sends it to the reader with its shards' ranges and watermarks. The answer is the payments above those watermarks that touch those ranges. Each shard still judges them itself, and still looks at the end of its own stream.

| rule | without it, in the model `cold_start` |
| --- | --- |
| A round begins after the question. | A payment is archived after the reading, and a shard that then goes back is told of nothing. |
| The reader finds the probe. | One node that has mounted a clone blinds every shard. |
| An answer belongs to one probe. | A leader on an old disk takes the answer that was meant for the start before. |

Each of these spends a coin twice. With all three, 2.2 million states have no harm. The model takes a reading as one step, so it does not show why the reader looks for the probe afterwards too: its mount may change meanwhile.

The readers are the six newest nodes, from each zone in turn, and each store has another first one. A node goes on to the next if one is silent, fails, has an earlier build or [is late](#a-reader-that-is-slow).
It reads for itself if all do, if it cannot leave a probe, or if the answer would pass 16 MiB. So a shard needs nothing that it did not need before.

A round costs two or three listings for each stream. Rounds follow each other, so their number depends on how far apart the elections are, and not on how many nodes ask.

A shard's first segment after the cut has up to ten seconds of earlier payments, and touches every range. One reader could not read all those whole in each round. So it seeks backwards for the last row group that is too early, and reads from there.

## A reader that is slow

A second reader of the code (a model) found two waits without a bound. We had thought that each call's time limit was enough, but a reading is thousands of calls.

- **One reader with a slow way to the store paced every shard.** A reader's turn now lasts 30 s, about two rounds of the overloaded store below. The node then also asks the next, and takes the first answer. Each turn that runs out doubles the next.
  So a store that takes 200 s for everybody gets three readers, and a node with six slow readers reads for itself after half an hour. A node that is itself a reader does so when its own turn comes.
- **A reader whose own lane was stuck stopped its round,** since the round waited until that node had taken its share. A listener now has 10 s for each part, and is then dropped. It gets an error, never the mark of the end, and its shards ask again.

A node passes over a reader for five minutes once a later one has overtaken it, or it has given that reader up. Our first version did not, and its test took over 60 s, since a node's next question waited out the turn again.
A fixed turn lost: on a store that is slow for all, every leader would soon list every stream again. A bound by progress lost too, since a slow reader makes progress.
The tests are `a_reader_whose_reading_goes_on_and_on_holds_up_no_shard_for_long`, `a_readers_turn_ends_when_it_fails_or_is_late`, `a_store_that_is_slow_for_all_gets_few_readers` and `a_listener_that_takes_nothing_is_dropped_with_an_error`. The figures below were taken before these bounds.

## Figures

Every process was killed under 3,000 payments a second, and started again. The time runs until each shard has accepted a mint. Both buckets were one stub in memory, in which a read or write took 40 ms, and a listing 100 ms with 37 at once. That gives the 370 listings a second of the full ledger's trace.
These are probes, on nine cores of a shared machine. The two builds took turns on one ledger. The old was f2806541's release build, and the new a `quick` one. Counts are of both stores, and include what the first shards did while they waited for the last.

| shards, nodes | build | seconds | listings of streams | for each shard | MB of streams read |
| --- | --- | --- | --- | --- | --- |
| 22, 6 | before | 3.0, 3.6, 4.6 | 650, 651, 679 | 30 | 5 |
| | after | 3.6, 4.0, 4.1 | 200, 212, 204 | 9 | 1 to 3 |
| 216, 36 | before | 48.5, 53.0, 31.9 | 32,774, 34,822, 18,839 | 87 to 161 | 214 to 400 |
| | after | 10.3, 12.5, 13.7 | 3,435, 4,061, 4,078 | 16 to 19 | 76 to 100 |

The small cluster took one round, and the large one two or three, of 1.6 to 2.8 s. The least is one round and each shard's look at its own stream, which is 8 listings for each shard. The gain of reading only a segment's end was not timed by itself: its test reads under an eighth of the bytes.

We then made the stub four times slower, and had it answer one request in ten with 429. A run was ended after 70 s.

| 216 shards | the first serves | half | all | listings of notes, marks and other small folders |
| --- | --- | --- | --- | --- |
| before | none | | | 5,551 |
| one reader | 41.6 s | 50.3 | not all | 4,563 |
| and [fewer second listings](../fixed-bugs/cold-start-lists-every-stream.md#the-cause) | 17.2, 20.2 | 27.0, 20.7 | 61.5, 51.3 | 234, 334 |

Those last runs took up to five rounds, of 9 to 16 s, and no node read for itself. **The late rounds serve few shards.** There were about 340 elections for 216 shards, and each new leader asks anew. So does a shard whose own look has failed in either store. That is what to shorten next.

Our first stub had a thread for each connection, and ran in the process that made the mints. With it one start of the new build served no shard in 85 s, and a founding timed out. The second was the stub's own timeouts. We lost the logs of the first, whose mints had probably expired, and which also made 2,346 listings outside the streams.

## What lost

None of these was built.

| option | why |
| --- | --- |
| Each leader lists its own stream, and tells the others | A result that is fresh for each asker takes a listing for each asker, or rounds as here with every leader calling every other. A dead shard's stream needs a stand-in too. |
| One reading, begun after the witnesses' starts, serves every shard | It would also spare [a late shard](../open-bugs/late-shard-reads-its-absence.md) its wait. But it breaks the first rule: it misses a spend that its home archives after the reading, which a late shard notices today. |
| Later rounds follow each stream's chain, with no listing | A lost segment would hide those after it. |
| Each upload also updates a summary of its stream | It is a further write for each upload, and can lag behind the segment. The stream would still have to be looked at. |
| Compare the stores' identities, and leave no probe | A clone of a whole server has the same identity. |
