# After a power cut, one node reads each store for all

Subject: Witnesses

- **Decision:** Leaders ask one node for the payments that they must [compare themselves with](stream-as-second-line.md). It reads in rounds, and a round serves only the questions that came before it.
- **Status:** In use. It has run on one machine only.
- **Key figure:** With 216 shards on 36 nodes and slow stores, every shard served after 10 s and 3,400 listings of streams. Before, that took 48 s and 32,800.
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

The readers are the six newest nodes, from each zone in turn, and each store has another first one. A node goes on to the next if one is silent, fails or has an earlier build.
It reads for itself if all do, if it cannot leave a probe, or if the answer would pass 16 MiB. So a shard needs nothing that it did not need before.

A round costs two or three listings for each stream. Rounds follow each other, so their number depends on how far apart the elections are, and not on how many nodes ask.

A shard's first segment after the cut has up to ten seconds of earlier payments, and touches every range. One reader could not read all those whole in each round. So it seeks backwards for the last row group that is too early, and reads from there.

## What lost

None of these was built.

| option | why |
| --- | --- |
| Each leader lists its own stream, and tells the others | A result that is fresh for each asker takes a listing for each asker, or rounds as here with every leader calling every other. A dead shard's stream needs a stand-in too. |
| One reading, begun after the witnesses' starts, serves every shard | It would also spare [a late shard](../open-bugs/late-shard-reads-its-absence.md) its wait. But it breaks the first rule: it misses a spend that its home archives after the reading, which a late shard notices today. |
| Later rounds follow each stream's chain, with no listing | A lost segment would hide those after it. |
| Each upload also updates a summary of its stream | It is a further write for each upload, and can lag behind the segment. The stream would still have to be looked at. |
| Compare the stores' identities, and leave no probe | A clone of a whole server has the same identity. |
