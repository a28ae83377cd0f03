# Witnesses, routing and batches on 63 small machines

Subject: Speed

- **Decision:** `lane_priority` is on by default. The next work is on the collapse at a million a second, and on larger clusters.
- **Status:** The target is **met in one run.** Twelve clusters were borrowed, for about 570 core-hours in all.
- **Key figure:** 500,000 a second for ten minutes with two real stores, a p50 of 40 ms and a p99 of 92. No answer was wrong.
- **What lost:** Real-time priority for lanes. Routing by column has shown no gain in p99.

## The questions

We wrote each down before borrowing its cluster.

1. Do 63 two-core machines, nine of them witnesses, hold 500,000 payments a second with p99 within 100 ms? If not, at which stage is the time spent?
2. The first cluster showed a handover of leadership every few seconds, and long waits for rounds. Do the changes to both bring p99 down, does it hold for ten minutes, and what does routing gain by itself?
   How long does the slowest payment take when a machine, a witness or a zone falls silent at that load?
3. Which of the ways to pace packets, choose paths and send marks shorten p99, each by itself? Each is redrawn at random during one run, so that the hosts' noise falls on all alike.
4. The third cluster's tail came from two or three crowded lanes at a time. Does steering clients and relayed messages away from those bring p99 within 100 ms?
5. Do the winners add up, and does the build with all of them get through a slow tenth, a silent zone and its return?
6. The fifth cluster had 104 ms, and its build lacked two fixes for those faults, so we left them out. Does the finished build, compiled as for a release, hold 100 ms for ten minutes, and get through them?
7. Every run so far has discarded its archive. Do two real object stores keep up for ten minutes, and what do uploads cost the nodes?
8. A silent zone cost 67 and 29 s in the last two clusters, and 1.9 s in the third. Is `lane_priority` the cause, or do the defaults have it too?
9. Does a silent zone cost more than at 3e31d4ae when both builds take turns on the same hosts? What do the survivors' threads do meanwhile, and where does a calm node's CPU go?
10. Do a full grid and a common beat for all nodes shorten p99, each by itself? Do a queue in place of refusals, and clients that go on gathering, get through a silent zone beside starved machines?
11. Does the finished build hold 100 ms for ten minutes with default settings and real stores, and meet the aims for `gateways`, slow machines, silent machines and a million a second? If it holds, what does growing to 99 machines cost?

One machine cannot say. Its six nodes use no relays, so routing by column never runs there. A packet on loopback is far cheaper than one between these machines, and 63 processes at that rate need several times its cores.
The smallest cluster that answers is the target's own, since the number of packets and the tail both grow with the grid.

## The first two clusters

[The page on performance](../retired/figures-before-team-leaders.md#63-small-machines) gives the machines. These had default settings, an archive that discards, and a file system with a journal. The rows of each cluster ran in this order on one ledger, once each, so they did not take turns. **The hosts were noisy.**
In one sample of the first cluster, seven nodes and five witnesses had half a core or more stolen. In the second, a node's median sample lost 0.03 of a core, a tenth lost over 0.35, and the worst a whole one.

| build | run | p50 | p99 | slowest, ms | CPU, µs |
| --- | --- | --- | --- | --- | --- |
| 87147f8c | 500,000 a second for 30 s, just after the import | 69 | 209 | 1,458 | 79 |
| | again | 64 | 161 | 688 | 77 |
| | 80 s, during which we tried three kinds of scheduling | 64 | 166 | 2,589 | 79 |
| | restarted with `mesh.packets_per_s = 1500` | 60 | 144 | 721 | 76 |
| | the same, 100,000 a second for 15 s | 60 | 112 | 473 | 225 |
| | the same, 800,000 a second | 84 | 297 | 1,974 | 59 |
| 2c0fa0cd | 500,000 a second for 20 s, just after the import | 58 | 145 | 528 | 77 |
| | the same, unrouted | 60 | 116 | 619 | 69 |
| | **routed, for ten minutes** | **53** | **136** | 893 | 73 |
| | a million offered for 15 s: about 890,000 accepted | 205 to 1,827 | over 10,000 | 20,840 | |
| | `gateways` at 500,000, just after that overload | 89 to 101 | 231 to 262 | 1,352 | |

The last two rows give the range of the four load machines, whose windows began 5 s apart by our mistake. In the long run three of them had a p99 of 117 to 119 ms. The fourth had 172, and a generator fell 272 ms behind its plan.

| ms in the long run's last minute | median | slowest hundredth |
| --- | --- | --- |
| client and API | 10.1 | 13.7 |
| admission, signatures and validator | 2.8 | 5.3 |
| the claim's hop | 7.8 | 32.1 |
| the claim's queue, sync, replication and marks | 6.2 | 32.5 |
| the commit's hop and its reply | 11.1 | 21.3 |
| the commit's queue, sync, replication and marks | 12.8 | 29.0 |

## Silent machines

At 500,000 a second, we cut machines off from all others for 8 to 12 s, with their connections left open. The slowest payment of a calm second took 0.4 to 0.7 s in this run, which hides anything smaller.

| cut off | slowest payment, s | on its return | aim |
| --- | --- | --- | --- |
| a witness | 0.6 at once, and 1.4 during the next seconds | 0.5, but 2.9 five seconds later | 0.3 |
| a node | 1.6 | 1.0 | 1 |
| a zone | **8.2** | 2.2 | 2 |
| nothing | **8.6** | | |

In the last row, before any cut, the three leaderships of one team changed six times in eight seconds, and two of its nodes' traffic fell. We suspect stolen time, but did not sample it then.
With 18 processes on one machine a silent zone costs 1.5 s, so the 8.2 s is new and untraced.

## What we concluded then

The first, second and last of these [proved wrong](crowded-lanes.md#wrong-guesses-and-what-we-did-not-keep).

- **The median does not depend on the load.** It was 60 ms at 100,000 and at 500,000 a second. About half is spent between machines, where a round trip takes 2 ms. So most of that is waiting for a round.
- **We guessed that lanes' waits for a core set the tail.** A lane runs for 0.38 of a core and waits for 0.40, on a machine that is a quarter idle. `SCHED_FIFO` for lanes and the log took the wait to 0.01, and p99 stayed within its noise,
  at 120 to 176 ms for ten seconds. `SCHED_BATCH` for the others, and a normal priority for the API, did nothing clear either.
- **Routing shortens the commit's hop by 10 ms, and the median by 2 to 7.** The claim's hop and the commit's replication each grew by 2 to 4 ms in the short pair. The unrouted probe had the best p99 of all, but it is one run of 20 s.
- **Handovers do not settle.** There were about 40 a minute under load at first. Making a leader wait longer for a small gain (a2c92098) left 343 in the second cluster, or about 20 a minute.
- A commit takes 13 to 19 ms against a floor near 7. A group has only one mark in flight, which is the first suspect.

## The later clusters

The third to fifth are in the entries on [crowded lanes](crowded-lanes.md) and [stalls at the peak](stalls-at-the-peak.md). From the third on, data lay on a file system with no journal, where a synced append takes 0.3 ms and not 1.1.
We did not measure what that gains. The fourth had no IFMA: probes of 8 s there had a p99 of 117 ms at 240,000 a second, 157 at 320,000 and 174 at 400,000.

Each row is one run of `retail` at 500,000 a second, on hosts of its own. We replaced no server.

| cluster | build | `lane_priority` | archive | stolen cores: mean; servers over a half | seconds | p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5 | 9ba4a3fd | 15 | discarded | 0.09; 1 | 150 | 50 | 104 |
| 6, older processors | efbd08f3, `dist` | 15 | discarded | 0.18; 7 | 600 | 75 | **255** |
| 7 | the same | 15 | two stores | 0.09; 1 | 600 | 51 | **112** |
| 8, older processors | the same | 0 | discarded | 0.19; 6 | the median of 78 calm ones | about 68 | 159 |

- **Real stores keep up.** Each was a MinIO on eight two-core machines with no parity, about two thirds busy, and held about 150 GB at the end. Afterwards the audit passed.
  Clusters 5 and 7 suggest that uploads cost about 10 ms, but their hosts, builds and lengths differ. At one load machine, a quarter of the ten-second windows were within 100 ms.
- **The hosts matter more than any change of ours.** In cluster 6 one load machine also lost three of its eight cores, and had a p99 of 309 ms. The others had 209 to 226.
  A tenth of the servers ran at two thirds of their speed there, so the aim of 130 ms for a tenth at half speed is far off.

## A silent zone again

A zone was cut off for 15 s at 500,000 a second. Every payment was answered in the end, and none wrongly.

| cluster | build | lanes' priority | slowest payment, s | teams whose leaders were all on one survivor |
| --- | --- | --- | --- | --- |
| 3 | 3e31d4ae | default | 1.9, and 4.0 on its return | 1 |
| 6 | efbd08f3 | raised | **67** | not counted |
| 7 | efbd08f3 | raised | **30** | 2, and later 4 |
| 8 | efbd08f3 | default | 4.3, and 1.7 on its return | 2 |
| 8, 95 s later | the same processes | raised with `renice` | 10.2, and 8.7 on its return | 6 |

**We have not traced this.** Nearly all retries were `overloaded`, and the slowest payments waited from the cut until the backlog had gone. What we know:

- In cluster 6, both survivors of one team had lost three quarters of a core, and one led all three shards. It raised `awaiting_witnesses`, although it had links to two of its witnesses.
- In cluster 7, most survivors that led two or three shards were idle for only a tenth of the time. The median payment went from 52 to 200 ms, and to 690 on the zone's return.
- The only pair on the same hosts points at the priority. It is one cut each, in a fixed order, and calm seconds after it were slower too.
- The defaults may have regressed as well. Since 3e31d4ae, a crowded lane makes only one entry in a longer round, and the planner moves no leader to a slower voter while commits are slow. The builds have not taken turns on the same hosts.

Next: those turns; spreading a team's leaders over both survivors; and a queue in place of [refusals at random](stalls-at-the-peak.md), so that a backlog of a few seconds costs only that.

## The target, met once

| cluster | build | what it showed |
| --- | --- | --- |
| 9, no IFMA | efbd08f3 | At 340,000 a second, a zone cost 2.5 s by default and 2.0 with the priority, so we ran no turns with 3e31d4ae. [The long stalls had another cause.](starved-survivors.md) |
| 10 | trials | [The timetable,](timetable.md) and the faults. A zone cost 1.8 s, and 3.7 beside six slowed machines. With no archive, a million a second were carried for 15 s, at a p99 of 270 to 830 ms. |
| 11, no IFMA | | We gave it back unused, since the earlier long runs had IFMA. **So we chose the next one's processors.** |
| 12 | bbcff580, profile-guided | [The ten minutes at 92 ms,](../retired/figures-before-team-leaders.md#63-small-machines) which was the only long run of this build. The hosts took 0.09 of a core on average, and at most 0.23. |

In cluster 12, a million a second collapsed to 484,000, with seven million answers of `overloaded` by our estimate from one load machine. Unlike cluster 10, it had real stores, compressed segments, the timetable, the priority and an older ledger.
**We have not traced it.** A run of `gateways` after it ran out of coins. We did not grow the cluster.
