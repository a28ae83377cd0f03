# The slowest percent belongs to the slowest machine

- **Decision:** A node whose syncs are slow hands over its leaderships, and relays and the load generator avoid slow nodes.
- **Status:** The finding stands, but [one measure of slowness](../decisions/slowness.md) has replaced all three mechanisms.
- **Key figure:** On 64 machines at 500,000 a second, p99 fell from 135 ms to 101 ms in short runs.
- **What lost:** Another congestion control, spinning idle cores, and fewer packets or syncs.

## Background

64 two-core machines carried 500,000 payments a second with a p99 of 101 to 137 ms, and the aim is 100.
[No timer had helped](../decisions/many-small-machines.md). The runs here are `retail` at that rate, one each, of 8 to 16 s on 8 or 20 million coins.
They were built from fe9be44 and its successors, with the constants made settable. `results/machines/64-experiments.csv` has them all.

## What did not help

We began with guesses about the average hop. The unchanged code had 149 and 133 ms.

| | p50, p99 ms | |
| --- | --- | --- |
| 16 entries in flight, not 4 | 55, 138 | Kept: a commit takes about 10 ms here, and an entry is made every millisecond. |
| and 3 replicas a node, not 6 | 51, 132 | Kept, from 48 nodes on. A later pair showed 2 ms at this rate and 7 at 700,000. |
| cubic in place of BBR | 56, 160 | We had suspected BBR's pacing. |
| idle cores kept spinning | 93, 223 | We had suspected slow wake-ups. It seems that the host's own work comes out of the machine's two cores. |
| the network thread naps for 1 ms | 71, 172 | It saved 6 µs a payment. |
| fewer packets or syncs, in six mixes | 51–61, 127–148 | They left up to a tenth more of a machine idle, and p99 where it was. |

That last row was the clue. The tail did not care how busy the usual machine was.

## What did

In nearly every run one to five machines lost a quarter to a half of their time to their hosts. Their syncs took 4 to 12 ms, against 1.7.
They were different machines every minute or two. A payment passes through about six of the 64, as validator, relay or leader, so one slow
machine touches nearly a tenth of all payments. Followers do not count, since a quorum leaves the slowest out.

So we took a slow machine out of each of those three roles. Runs of 16 s, in this order:

| | p99 ms |
| --- | --- |
| none of it | 135 |
| **a slow node hands its leaderships to the other nodes of its team** (1be1198) | 108 |
| and the other of two relays is taken when a tenth quicker, not a half (5a4e160) | 112 |
| and the load prefers endpoints that answer quickly (bc99231) | 101 |
| none of it, again | 127 |
| all of it, and slow from 1.2 times the median | 106 |

A node is slow if its syncs take 1.5 times the cluster's median and a millisecond more. They show a starved processor as well as a poor disk,
and unlike a lane's delay they hardly depend on what the node leads, so a hot shard is not chased round its team. It then counts as slow for 15 s.

The choice of relay showed no gain of its own; we kept it because both relays use the same links. The endpoints' part is in the load generator, as it
would be in a load balancer. The Rust and Python clients do not do it. Without it, and with answers 1 ms apart, the later 80 ms were 93.

**We were part of the tail ourselves.** The same seconds were bad in every run: those in which our probes started on the servers. Without them p99 was
80 to 86 ms, and 102 to 109 at 700,000 a second, whatever else we set. We cannot credit all of that to the changes, since we did
not run the old code without the probes.

## Five minutes, on other machines

Within the hour we had another 64, on busier hosts. With 200 million coins:

| | p99 | |
| --- | --- | --- |
| 0d70978 | 169 ms | 63 shards had become 132. |
| da19d43 | 115 ms | About 100 in its last two minutes. We do not know why every run starts worse after its import. |

**The first was our own bug.** The planner found the teammates of a slow node too busy, and no handover could fix that, so it split their
shards. Each split forced checkpoints, which made more nodes slow. It now leaves such teams alone.

So the aim is met in short runs on good hosts, and still missed over five minutes. Measured from outside, the median machine was 86% busy, though the
node takes only a third of it. The rest is the tunnel, the disk's driver and the host.

## A zone that comes back

After 22 s without power, a zone's return gave the slowest payment of its run: 6.4 s. We guessed that leaders were using up their
CPU time on their followers' backlog, at 64 messages of 256 KiB a round trip. With a zone killed for 25 s, on 20 million coins,
one run each:

| a message from the leader's disk | worst second's p99 while it catches up | all is quick again after |
| --- | --- | --- |
| 256 KiB | 541 ms | 14 s |
| **16 KiB** (768bd9b) | 249 ms | 11 s |
| one entry | 324 ms | 13 s |

That is no worse than while the zone was away. The run with 200 million coins was not repeated. The price is that a shard catches up by at most a MiB
a round trip, or 64 entries if that is more, which between zones 100 ms apart may be slow.
