# Witnesses read each upload back, and each zone has one vote

Subject: The archive

- **Decision:** Before a shard drops a segment or a sealed list, three witnesses look for that file in their own stores. They vote by zone, and after any dissent all are heard.
- **Status:** In use, from format 27.
- **Key figure:** It costs three questions on [kept connections](kept-connections.md) and three reads of an index for each upload, and no write. That is about $1.20 a month for a node with four shards, by S3's list prices.
- **What lost:** Waiting for the next check, and making a check for each upload.

## The problem

[Clones of the stores](../limits/clones-of-every-store.md) could take payments in two ways that a fix could cover.

1. Stores that were swapped under running nodes went unnoticed until the next check, up to 10 s later. Shards dropped what they uploaded meanwhile.
2. The first two witnesses that agreed settled a check. Two on the clones outvoted seven on the true stores.

## Options for the first

A reviewer (a model) proposed to trim only uploads that precede a passed check. We worked these out, and built only the last.

| option | cost |
| --- | --- |
| An upload waits for the next check | A shard makes one upload at a time, so it could make only one every 10 s, and its spool would hold twice as much. |
| Each upload starts a check | A check writes a probe to each store. With four shards that is about $8 more a month, and the bill has about $1 to spare. It also asks the panel, which is the first limit of a large cluster. |
| The node looks for its own last probe after each upload | Cheap, but a clone that is under 10 s old has that probe. Directories already have this check. |
| **The witnesses look for the upload itself** | One new request. An upload takes one more dial and read. |

The last is the reviewer's rule with the upload as its own probe. If no witness can tell, the upload counts, as it does while they cannot tell of a probe. Otherwise an outage of the witnesses' mounts would fill the spools.

## Options for the second

One vote for each zone was our first guess, and by itself it did not pass the test. The two wrong witnesses are in two zones, and they settled the matter before the third had answered.
So the third now has as long again to dissent, and at least 100 ms from the question. After a dissent every witness is asked, and each zone votes as most of its witnesses do.
Waiting for the third without a limit would have cost each upload 4 s beside a dead zone.

At first a tie let an upload count. A tester (a model) then put the nodes and one witness on clones and killed a second, and a payment was dropped into the clones although the third missed it.
That looks just like one wrong witness beside a dead one, so both now wait: a tie trims nothing.

Witnesses are now asked in a random order. The first three used to answer every node's checks.
