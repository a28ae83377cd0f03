# What the archive's routine requests cost

Subject: The archive

- **Decision:** The endless checks go a hundred times slower in buckets, and a file's label stands in for its receipt.
- **Status:** In use. [Later changes](stores-at-scale.md) took the bill to $21.5, and moved the scrub to the exporter.
- **Key figure:** A node that leads four shards costs $23.7 a month in requests, at S3's list prices.
- **What lost:** Rarer probes, and naming the writer inside the file. Neither was built.

## The problem

One write or listing a second costs $13 a month, and one read $1. By its constants, every node made five listings a second to compare the stores, which is $65. It also read 1.25 MiB a second from each store however small the archive was, which is 6.8 TB a month.

The main job was not held with both stores in a MinIO on the same machine. We had suspected the uploads. But at 50,000 payments a second, MinIO took 30 s of CPU in a run that stored 632 MB, and 39,000 a second were accepted.
With only the slower checks added, it took 23 s for 798 MB, and the rate was held. Builds shared that machine, so the pair is weak evidence. Most of what was left came in the first seconds, when each shard seals all past time in a hundred files. Segments cost MinIO about 4 µs a payment.

## The changes

The test `archive_bill` counts a real cluster's requests for a minute. The first two gains are calculated.

| change | dollars a month for a node |
| --- | --- |
| A listing every 30 s and a file every 20 s, where both were five a second | about 80 less |
| A segment's label is its receipt | 11 less |
| Counted after those | 25.6 |
| No listing to find the node's own last seal, and one read less for each probe | 25.6, with a shorter window that counts seals and uploads higher |
| A sealed file's label is its receipt | **23.7**: 14.6 for writes, 2.6 for listings, 6.5 for reads |

The segments themselves are $10.4. An idle node now downloads about 21 GB a month.

**Why a label is as good as a receipt.** A [receipt](archive-evidence.md) shows a voter that this leader wrote to the store that the voter sees. Metadata that is set only when the file is created shows the same. If the file was there already, or the store drops metadata, the leader finds another label or none, and writes a receipt as before.
A repair does not copy labels. A name inside the file would have travelled with each copy, and two leaders would no longer have written the same bytes.

**What the slower pace costs.** A file that one bucket loses is found up to 150 times later by the comparison. Reads take it from the other meanwhile, and the scrub's deadline has not changed.
Probes cost over $4, and stay at 10 s: rarer ones would leave a node longer with a store that has become a fork.

## MinIO now

These are single runs of `bench --nodes 6 --coins 3000000 --rate 150000 --seconds 12`, just before ee159a9a. They had 20 cores with IFMA, and builds shared the disk. We have no quiet run, and none of full size.

| stores | accepted a second | p50, ms | p99, ms | servers' µs |
| --- | --- | --- | --- | --- |
| Two directories | 150,043 | 41 | 113 | 59 |
| MinIO on the same cores and disk | 149,841 | 40 | 120 | 61 |
| The same, behind 40 ms | 149,919 | 39 | 122 | 61 |

## In detail: the pace of the checks

| a node that leads four shards | in directories | if any store is a bucket |
| --- | --- | --- |
| Pages of listings that it compares | 5 a second | 2 a minute |
| Files that its walk checks | 5 a second | 3 a minute |
| What its walk reads whole from each store | 256 KiB a second | 2 KiB a second |
| Requests at S3's list prices, up to 8,000 payments a second | | $24 a month for two buckets |
