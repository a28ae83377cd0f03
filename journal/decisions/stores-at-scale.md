# The archive of a large cluster

Subject: The archive

- **Decision:** Nodes ask the stores for little beyond their uploads. The exporter's workers scrub, and share the reading of a restore or an audit.
- **Status:** In use. The restore and the audit have run on one machine only, with up to 40 million coins.
- **Key figure:** With 36 nodes on one MinIO, the first 40 s took 20,400 requests, and wrote 6,800 of the first seals' files. Before, they took 35,000, and wrote 2,600.
- **What lost:** One shared file for the years before a ledger, rarer probes, a scrub that repairs by itself, and a restore that first makes an export.

## Who was reading

On [the full ledger](where-the-time-goes.md) the stores never caught up, and nodes made 1,120 reads a second. We found the readers in the code, and then in MinIO's trace of a local cluster.
Each made more requests when the store was slow, and so kept it slow.

| cause | now |
| --- | --- |
| A shard's first seal covers all time so far, in about sixty files. For each, it listed a folder with a file of every shard. The leader, three witnesses and two voters read each back, the voters up to five times, and after 20 s all began again. | In a bucket, spans before the ledger's founding are not listed, and the last file stands for them. |
| Every later seal listed its folder too. | Only if the span before had a rival's file, or this process did not seal it. |
| A probe that took over 200 ms was read twice more every 200 ms, and each failed upload had the node probe again after a second. | A second request waits twice the store's recent latency. The least pause grows with the cluster, up to 10 s. |
| A deputy had 3 s, and voters 4. The leader then sent the segment again, and read it back whole from both stores. | A deputy that keeps up has 15 s. A node that finds its own label on the very segment sends nothing. |
| The comparison copied sealed files whose writers were on their way to the second store. Those were the logs of "no sound copy". | In buckets it leaves a file alone for two minutes. |

These are single runs of `bench --nodes 36 --witnesses 6 --shards 72 --coins 100000 --rate 500 --seconds 90`, side by side on a crowded machine, each with a MinIO of four threads. The gains were not measured one by one.

| | ea862ac3 | 81269cce |
| --- | --- | --- |
| Requests in the first 40 s | 35,039 | 20,371 |
| of those, reads and listings of sealed files | 14,071 | under 2,200 |
| of those, writes of sealed files | 2,567 | 6,770 |
| Requests a second in the next 64 s | 284 | 201 |
| of those, reads of probes | 85 | 29 |
| of those, writes of segments | under 2.2 | 12.6 |
| MinIO's CPU | 46 s | 35 s |

**An upload still takes eleven reads for its two writes:** the previous segment, the last sealed file, both manifests, two voters in both stores, and three witnesses. They are [the evidence](archive-evidence.md) for dropping records.
Asking one voter first, and `HEAD` in place of a ranged read, would be the next steps. The full ledger then made about 3.5 reads for each write.

We first meant to write the years before the ledger once, for all shards. But the founding time is only one machine's clock, and such a file would deny any payment that a slower clock had accepted.

## Draining

While a leader's lane has been busy in the last 2 s, a shard with a backlog cuts its next segment only once new payments have replaced seven eighths of the last. It still uploads every 30 s, and at full speed if a disk is nearly full.
A unit test checks that rate. Its effect on goodput has not been measured. The rule knows only the leader's lane, and not its deputies' load.

## The panel

Connections to the panel were already kept, but each of its nodes still read two files for every probe of every node. Now one check in `nodes / 16` goes to the panel and the witnesses, and the others to a neighbour.
So the panel answers about as much as among 16 nodes, except when all start at once or a store is out. Rarer probes would have been simpler, but would have left a node for minutes with a bucket that had become a fork.
A neighbour's dissent and silence are tested on simulated time. No cluster test has over 16 nodes and a swapped store.

## The scrub

Workers only read and report, and the first shard's leader repairs. A worker cannot tell a store from a fork, so it could have copied a fork's sealed file into the archive. Its credentials may also allow writes only below `exports/`.
Sealed files are divided into 16 parts by their spans, and are listed four spans at a time. Before, one node listed them all again for every 50,000 names.

The nodes' slow walk stays. Only a shard knows which files must exist, its pace is fixed, and it works with no exporter.

## Restores and audits

One machine counted every coin, and each restored node sorted *all* payments since the last export. The simple cure was to have the workers make an export first. But that of 4 billion coins takes 324 GB, and our stores have 260.

A coin is made in its own range's stream, and only its spend can be anywhere. So workers first sort just the spends, by stream. Each range is then counted, and later loaded, from those and its own streams.
Without an export, `plan` and `found` read the archive three times, and the nodes three to five times. Reading only segments whose summary names the range lost on paper: under load, every segment names every range.

An audit cannot begin from the last audited export, since the exporter deletes that. It keeps a sum of keyed hashes of the coins instead, adds the later outputs, takes away the later inputs, and compares that with the present coins.

These are single runs of `restore_time --narrow-percent 2 --without-export --workers 4 --audit`, with six nodes and files in memory. They shared eight cores with builds, at a load of over 100, so they show only the trend. Workers look for work every 2 s.

| coins | first audit | the next | `plan --retire` | `found` | until the nodes are ready | the restore in all |
| --- | --- | --- | --- | --- | --- | --- |
| 4 million | 7.3 s | 5.4 s | 5.1 s | 2.3 s | 5.9 s | 13.3 s |
| 40 million | 17.2 s | 10.4 s | 11.2 s | 8.3 s | 27.8 s | 47.3 s |

The full ledger would read about 1.2 TB, so 30 minutes take 0.7 GB/s from both stores together. That is arithmetic. The command itself still holds the payments beyond the cut in memory, and reads the head of each segment since the last export.
