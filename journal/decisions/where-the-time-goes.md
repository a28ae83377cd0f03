# Where the time goes on separate machines

Subject: Speed

- **Decision:** Team leaders stay, with credit. Next come a way round a starved witness or follower, and an even spread of small clients.
- **Status:** The target is **missed.** The full ledger has run with witnesses and two stores on five sets of hosts.
- **Key figure:** With 4 billion coins on 126 machines and a zone down, all 500,000 a second of `gateways` were accepted in six runs of two minutes. The p99 was 132 to 189 ms, and the hardware's limit 32.
- **What lost:** Team leaders without credit, beats under 8 ms, real-time priorities, pinned lanes and cores that never sleep.

## The table

This is `gateways` at 500,000 a second on the full ledger with a zone down, with [the small changes](five-small-changes.md). It is the second of six runs, and [the manual](../../docs/performance.md#the-full-ledger) has the others.

| | measured | the limit | how the limit is counted |
| --- | --- | --- | --- |
| The typical payment, ms | 67 | 11 | [A bare program](../../results/machines/probes/bare.c) makes a payment's fewest trips and syncs on the same machines, with the same widths, at 2,000 a second. |
| The slowest 1%, ms | over 167 | 32 | the same |
| The servers' CPU for a payment, µs | 107 | 18 | [each step's necessary work](../../docs/performance.md#the-roofline) |

**The aim of twice the limit is far off:** the waits are six and five times theirs. The bare program sends each message by itself, which at the full rate would, by proportion, take about twenty times the cores that there are.

| ms in each phase | typical | slowest 1% |
| --- | --- | --- |
| client, API and retries | 12 | 20 |
| admission and signatures | 6 | 29 |
| validator, and rivals | 1 | 2 |
| the claim's hops | 5 | 25 |
| the claim's queue, sync, replication and marks | 7 | **46** |
| the commit's hops, and the reply's | **25** | 43 |
| the commit's queue, sync, replication and marks | 11 | 44 |

Cells give the median machine, the one at 90% and the last.

| | 36 leaders | 36 followers | 12 witnesses |
| --- | --- | --- | --- |
| cores computing, in Tollgate's threads | 0.61, 0.68, 0.79 | 0.84, 0.98, 1.01 | 0.13, 0.14, 0.15 |
| cores sending and receiving: the tunnel and the kernel | 0.48, 0.56, 0.58 | 0.49, 0.56, 0.57 | 0.26, 0.31, 0.31 |
| cores taken by the host | 0.02, 0.07, 0.12 | 0.03, 0.12, **1.22** | 0.01, 0.05, 0.06 |
| cores idle, waiting for a stop or a peer | 0.86, 0.94, 1.12 | 0.56, 0.83, 0.94 | 1.61, 1.65, 1.66 |
| the share of time in which the disk was busy | 0.06, 0.09, 0.11 | 0.07, 0.12, 0.40 | 0.11, 0.13, 0.13 |
| payments that it took from clients, a second | 825, 4,710, 8,419 | 11,068, 21,525, **27,133** | |

### What stands in the way

| `gateways` at 500,000 with a zone down | p50 / p99, ms | stalls over 10 ms, a minute for each core: the median machine; the worst | the most that a host took |
| --- | --- | --- | --- |
| the bare program | 11 / 32 | 0; 60 | 31% |
| few coins, the archive discarded, four beats in turns | 55 / 103 | 1; 23 | 20% |
| the full ledger for 60 s, with no checkpoint, two beats in turns | 60 / 126 | 6; 33 | 27% |
| the full ledger, with checkpoints and recording clients | 67 / 189, 67 / 167, 61 / 146 | 18, 14, 8; 308, 336, 336 | 41%, 61%, 61% |
| the restored ledger with no other client, and no checkpoint in its first run | 65 / 154, 62 / 132, 62 / 136 | 12, 7, 7; 158, 84, 30 | 39%, 17%, 32% |

1. **One starved machine that a majority needs.** In the first three long runs, one follower lost 41 to 61% of its time. It shed its clients, but every commit of its team still waited for it. On 63 machines, one such witness took the slowest 1%'s replication from about 25 ms to 87.
   The other witnesses of its zone had room, so moving its seats is the cheapest next step. For a follower, [a third voter](a-third-voter.md) would need a machine of its own.
2. **Stalls that grow with our own work.** The median machine hardly stalls with the archive discarded, and 6 to 18 times a minute with the full ledger and its stores, checkpoints or not, though its host takes under 2% throughout. Most of that time, both cores stop at once.
   We infer that the host holds back a machine that bursts, and have not measured the host. [The shorter log](quicker-starts.md) doubled the checkpoints, and **we did not time the tail with and without it.**
3. **Uneven followers.** The busiest take twice the mean, and the slowest payments wait 11 to 24 ms for admission. Leaders have room, but [giving them small clients lost](leaders-with-room.md#small-clients-should-stay-off-the-leaders).
4. **The stops.** Hops take 30 ms of the typical 67, and a shorter beat [costs more than it saves](five-small-changes.md#the-beat) in the tail.

We had thought that the hosts' own stalls put 100 ms out of reach. **On these hosts they did not:** idle or lightly loaded, the median machine never stalled for 10 ms.

### Restarts

Cells give the median, 90% and the last, in seconds from the start of the processes, with a cold cache.

| every process is killed | nodes are ready | shards answer a read | listings |
| --- | --- | --- | --- |
| just after the import | 12, 15, 15 | 14, 15, 18 | 4,353 |
| after two short loads, with a zone that had missed one | 16, 19, 28 | 18, 19, 22 | 4,732 |
| after the three long runs, and that zone's return | 20, 24, 28 | 23, 29, **35** | 9,480 |

No witness's copy of its marks held up a start. We did not look at those copies between the kill and the start, so the guess about MinIO is still untested. One node by itself was ready after 13.2, 12.9 and 13.8 s.

When the dead zone returned, our probe got no answer for nine shards within 30 s. It asked three random nodes for each, and by chance eight would have drawn only nodes that were catching up. We infer that cause, and did not trace it.

### The third restore

It had 4,010,591,395 coins and 340 million payments, no export, and 108 workers. The load had stopped, and the archive had everything. **It finished and passed its audit after 16.8 minutes.**

| step | the command, s | the machines: median, 90%, last |
| --- | --- | --- |
| Following the streams | 41 | 15, 18, 28 |
| Sorting the spends | 120 | 76, 98, 118 |
| Counting | 186 | 105, 122, 181 |
| Reading beyond the cut four times, parents and sealed IDs | 180 | the command nearly alone |
| The rest of `found` | 49 | 11, 16, 24 |
| Loading three replicas, and the audit | 430 | 256, 308, 426 |

One reading of the archive takes the median worker under two minutes, which we take as the limit. Every shard served after 286 s of loading. We did not trace why three nodes took two minutes longer.

## At 7d18512b

These are two runs of `gateways` at 500,000 a second on the full ledger, at 7d18512b. The second is the best of three, whose p99 was 272, 211 and 256 ms. `retail` at a million had 255, 467 and 301.

| | every zone up | a zone down | the limit |
| --- | --- | --- | --- |
| The typical payment, ms | 63 | 87 | 19 |
| The slowest 1%, ms | over 148 | over 211 | the same |
| The servers' CPU for a payment, µs | 118 | not measured | 18 |

| ms in each phase | up: typical | slowest 1% | down: typical | slowest 1% |
| --- | --- | --- | --- | --- |
| client, API and retries | 12 | 25 | 18 | 35 |
| admission and signatures | 3 | 5 | 6 | 25 |
| validator | 0 | 2 | 1 | 1 |
| the claim's hops | 6 | 31 | 7 | 35 |
| the claim's queue, sync, replication and marks | 6 | 38 | 9 | **54** |
| the commit's hops, and the reply's | **26** | **57** | **31** | 51 |
| the commit's queue, sync, replication and marks | 10 | 36 | 16 | 49 |

Cells give the median machine and the last.

| cores, of two | up: 37 leaders | 71 followers | down: 36 leaders | 36 followers |
| --- | --- | --- | --- | --- |
| busy | 1.07, 1.35 | 0.97, 1.34 | 1.15, 1.46 | 1.32, **1.52** |
| of that, the lane | 0.41, 0.56 | 0.21, 0.35 | 0.40, 0.50 | 0.28, 0.44 |
| of that, signatures | 0.00, 0.16 | 0.12, 0.30 | 0.02, 0.29 | 0.24, 0.39 |
| of that, the API | 0.02, 0.15 | 0.12, 0.18 | 0.04, 0.19 | 0.16, 0.21 |
| taken by the host | 0.05, 0.29 | 0.08, 0.86 | 0.06, 0.27 | 0.12, **1.07** |

**We cannot credit the code for the gain** over [the runs before](#on-noisier-hosts). The hosts took half as much or less, the stores kept up, and ten machines made the load in place of six. The only change on the payment's path, [steering by stolen time](stolen-time.md), lost its one turn on 63 machines.

### Why each row is missed

| row | bottleneck | roofline | what we tried |
| --- | --- | --- | --- |
| The headline | Waiting for beats. With half the load and every zone up, p50 was still 58 ms and p99 125. The slowest payments take about four times the typical time in every phase, as wide ones must: they wait for the last of many teams. | 19 ms | [Other beats and phases](missed-stops.md), direct links, priorities, and [routing small clients](small-clients.md). A shorter beat costs packets that a full machine cannot pay for. |
| A million on 126, and 500,000 on 63 | The same waits, on machines that are full at 1.6 cores. A payment takes 85 to 95 µs. | 18 µs | [Batches](whole-batches.md), team leaders and credit. Signatures and the tunnel remain. |
| Two million on 250 | Leaders' packets, [as below](#70-teams). We did not run it again. | about 17 million, at 18 µs | The grid of teams. |
| A zone is cut off | The slowest payment, 2.1 s, is near its aim. The p99 cannot come back to 100 ms, since it is 150 before the cut. | | [Quicker failover](quicker-failover.md). |
| Zones 25 ms apart | Replication with marks takes 110 ms of the typical 244, and hops 80. At 500,000 the machines are also full, so one run fell behind. | 100 ms: two writes of two round trips | [A leader zone](leader-zone.md), and [overlapping marks](overlapping-marks.md). |
| Overload | Goodput holds. The clients' backlog of 3.6 million has to be served, at 350,000 a second beyond the load. | 10 s | [Credit](credit.md). |

We infer, and have not shown, that 100 ms needs fewer hops for each payment or machines with more cores. Less CPU alone would not do it.

### What the operations showed

- **A repair was undone and begun again** nine times, mostly onto the same node, and took two minutes longer than it needed to. [That is fixed](../fixed-bugs/repair-undone-at-a-peak.md), but has not run there again.
- **After every process was killed, 36 shards waited four minutes for one witness.** Both stores told it that the copy of its marks did not exist, so it could not rule out an old disk, and waited as it should. Then it found a copy and went on.
  We guess that it was killed while replacing both, and that MinIO hid each half-replaced object until it had healed it. We did not trace that.
- **The stores answered 429** during the drain and after the restart, when many new leaders [list every stream](../fixed-bugs/cold-start-lists-every-stream.md).
- **Disks of 24 GB were tight.** The log took up to 7.6 GB, and the reserve 10. The sizing table now says 30.
- **A restart takes 23 s even with 17 million coins,** most of it in replaying the log. A second fault in that team meanwhile stops its shards.
- We spoiled the closing check of `tollgate-chaos` by killing the cluster during it. It looks up acks at the run's own rate, so it takes as long as the run.
- We formed MinIO with no parity at first, and it never started.

### The second restore

We ran `restore plan --retire --workers 109` with the profile-guided build of ffe82904, which has [the first restore's fixes](restore-at-scale.md), and with no export. **Its first check ended after 22.5 minutes, having counted 4,582,423,462 coins as the audit had.**
We stopped it just after it had retired the witnesses. `found` counts again and the nodes then load, so all of it would have taken about an hour, against the aim of 30 minutes.

| step | minutes | why |
| --- | --- | --- |
| Following the streams, and reading beyond the cut | 4.0 | The command does this alone. |
| Sorting the spends | 8.2 | The workers that we looked at took 3. We had left one of them out, and the command waited 7 minutes before it began that share. |
| Sealed IDs, and beyond the cut again | 0.7 | |
| Counting | 9.6 | The stores refused requests with 429, and the workers logged 11,136 failed reads, mostly of the sorted spends as far as we looked. We had limited each store's machine to 2,000 open requests. |

The archive had about 370 GB. One reading of it took the workers 3 minutes, so six readings would fit in 30 only if nothing else took time. Next we would bound a worker's open reads, begin a missing worker's share once the others are done, and let `found` use the plan's count. An export would spare the sorting.

## On noisier hosts

These are two windows of 30 s of `gateways` at 500,000 a second on the full ledger, at e707171a. Each is the better of its kind. The p99 was 864 and 389 ms with every zone up, and 893, 618 and 12,714 with a zone down.

| | every zone up | a zone killed after 5 s | the limit |
| --- | --- | --- | --- |
| The typical payment, ms | 103 | 111 | 19 |
| The slowest 1%, ms | over 389 | over 618 | the same |
| The servers' CPU for a payment, µs | 134 | not measured | 18 |

| ms in each phase | up: typical | slowest 1% | killed: typical | slowest 1% |
| --- | --- | --- | --- | --- |
| client, API and retries | 31 | **196** | 22 | 129 |
| admission and signatures | 5 | 13 | 9 | 19 |
| validator, which includes waiting for credit or a new leader | 1 | 1 | 1 | **313** |
| the claim's hops | 9 | 38 | 8 | 84 |
| the claim's queue, sync, replication and marks | 10 | 43 | 11 | 87 |
| the commit's hops, and the reply's | **35** | 62 | **36** | 184 |
| the commit's queue, sync, replication and marks | 18 | 39 | 23 | 88 |

Cells give the median machine and the last.

| cores, of two | up: 36 leaders | 72 followers | killed: 36 leaders | 36 followers |
| --- | --- | --- | --- | --- |
| busy | 1.12, 1.35 | 0.92, 1.38 | 1.17, 1.29 | 1.29, **1.53** |
| of that, the lane | 0.47, 0.59 | 0.24, 0.47 | 0.44, 0.53 | 0.31, 0.42 |
| of that, signatures | 0.00, 0.23 | 0.12, 0.34 | 0.03, 0.20 | 0.28, 0.51 |
| of that, the tunnel's process | 0.22, 0.26 | 0.15, 0.24 | 0.23, 0.25 | 0.21, 0.25 |
| taken by the host | 0.13, 0.67 | 0.32, **1.20** | 0.12, 0.83 | 0.23, **1.28** |

**Why the last were last.**

- With every zone up, nothing was refused. Three of the six load machines fell 180 to 240 ms behind their plans, and had a p99 of 350 to 500 ms. The other three had 236 to 245. In the first run, credit had made the tail.
- With the zone killed, the slowest are those of the three seconds after the kill. Each later second's p99 was 220 to 650 ms.
- In the next window, the hosts took 0.97 and 1.27 cores from the two nodes of one team. The followers refused 5.5 million times, and p99 was 12.7 s. We infer that this team was the cause, and did not trace it. A team has no third node to turn to, and its shards do not leave it.

Many changes came between the two builds, and the hosts differed, so we cannot say what each gained here. The first run also had four times the shards.

### What stood in the way then

1. **A starved team with a zone down.** Its nodes should give up all their clients first. Moving its shards takes a minute, and starvation moves about as quickly.
2. **The commit's hops** are a third of the typical payment: six trips through the grid, each of which may miss its stop ([missed stops](missed-stops.md)).
3. **Followers are full with a zone down.** Signatures [did not get cheaper](small-clients.md#signatures-did-not-get-cheaper).
4. **Load machines are starved too.** Take more of them, and report each.
5. **A returning node that the majority needs** still takes clients while it catches up, which cost 8 s on 63 machines.

### Other things that these runs showed

- At f65060c8, a restart of every process left most shards refusing for minutes, while [each leader listed every stream](../fixed-bugs/cold-start-lists-every-stream.md). The second such restart had not ended after five minutes, when we gave up. At e707171a two restarts with no load took 159 s and under 73.
- We twice lost a window because the generator ran out of coins after about 60 million payments from 100 million. [One unanswered payment made it forget its coins](../fixed-bugs/one-unanswered-payment-lost-all-coins.md).
- We first took a credit threshold of 88% for a large gain with a zone killed: p99 fell from 4,293 to 516 ms. The control on the same hosts then had 475. Only turns on one set of hosts compare, and even their noise changes within minutes.
- A ledger on 63 machines ran `gateways` at 250,000 a second with a zone killed, before any of these changes, and accepted 248,000. So much of the first run's shortfall was probably its 819 shards.

### 70 teams

231 machines accepted 1.86 million a second of two million, or 26,600 for each team, where 36 teams accepted 27,000. So the rate that is carried grew with the machines, but [the waits are long](../../docs/performance.md#231-small-machines).
Leaders filled first, at 1.40 busy cores and 3,400 packets a second. At a million, the ten load machines that kept within 100 ms of their plans had a p99 of 224 to 255 ms.
At two million, 240,433 requests were told `ledger_full`, though no machine was near its memory. The stores were behind, and by elimination [the spools' pages were waiting for the disk](../fixed-bugs/slow-disk-called-full.md).

### A restore of the full ledger did not finish

We ran `restore plan --retire --workers 109` at e707171a, with no export, and a worker on each of the 108 node machines. **After eleven minutes it was still in its first check, and we stopped it.** `found` and the nodes' loading were never reached.

- For three to five minutes the command alone listed every folder of every stream, at 115 listings a second. The workers were idle.
- Then the workers sorted the spends. The one that we looked at took 129 s for a share.
- The command then called dozens of workers late, and began their shares itself. Four minutes later it was still at that. Its patience goes by its own share, and its machine had four times their cores.

Share the listing, and let the command wait for a worker that shows progress. An export would also have spared most of this.

## The first run

This is 30 s of `gateways` at 500,000 a second on the full ledger, with every zone up: 108 nodes and 18 witnesses of two cores, at 0d39af9c. Each store was a MinIO on twelve four-core machines, and six eight-core machines made the load.
**Two things were worse than they need be.** That build split shards at 4 million coins until we changed the setting, which left 819 shards, and not about 216. The stores were still minutes behind with the import.

| | measured | the limit | how the limit is counted |
| --- | --- | --- | --- |
| The typical payment | 186 ms | 19 ms | 14 one-way trips of 1 ms, and four syncs of 1.2 |
| The slowest 1% | over 1,262 ms | the same | |
| The servers' CPU for a payment | 186 µs | 18 µs | [each step's necessary work](../../docs/performance.md#the-roofline), in large, warm batches |
| Payments a second | 500,000, with little to spare | about 9 million | 216 cores, three quarters usable, at 18 µs; the network is left out |

| ms in each phase, from the traces | typical | slowest 1% |
| --- | --- | --- |
| client, API and retries | 36 | **1,200** |
| admission and signatures | 8 | 9 |
| validator, which includes waiting for credit | 2 | **393** |
| the claim's hops | 16 | 53 |
| the claim's queue, sync, replication and marks | 21 | 61 |
| the commit's hops, and the reply's | **63** | 80 |
| the commit's queue, sync, replication and marks | 40 | 62 |

A stream of payments has no end, so the machines are ranked by each figure. Cells give the median machine, the one at 90% and the last.

| cores, of two | 37 leaders | 71 followers |
| --- | --- | --- |
| computing, in Tollgate's threads | 0.90, 0.96, 1.02 | 0.84, 1.00, 1.20 |
| of that, the lane | **0.65,** 0.68, 0.70 | 0.35, 0.45, 0.59 |
| of that, signatures | 0.04, 0.12, 0.27 | 0.18, 0.28, 0.39 |
| sending and receiving: the tunnel, and the kernel's own threads | **0.58,** 0.62, 0.70 | 0.37, 0.49, 0.55 |
| taken by the host | 0.11, 0.28, 0.39 | 0.23, **0.97, 1.12** |
| idle | 0.41, 0.57, 0.60 | 0.46, 0.63, 0.98 |
| the share of time in which the lane waited for a core | 0.28, 0.33, 0.37 | 0.20, 0.28, 0.37 |
| the share of time in which the disk was busy | 0.08, 0.10, 0.19 | 0.10, 0.18, 0.25 |
| mean ms from a payment's arrival there to its ack | 151, 194, 207 | 178, 203, 258 |

Threads' times are from `schedstat`, and the machines' from `/proc/stat` and `/proc/diskstats`. The second kind of work is whatever the machine did outside Tollgate, and profiles show nearly all of it to be the network.

**Why the last were last.** The machines were busy, and the disks were not.

- A leader's lane ran or waited for a core 93% of the time. So it granted no more credit, and 968,218 requests were told `overloaded`. The slowest payments are those that were refused and sent again.
- The slowest tenth of the nodes took half as many payments again as the quicker half, and lost 0.38 of a core to their hosts against 0.25. But they were only 60 ms slower, so no single machine makes the tail.
- The lane is so full because of its shards, and because small clients do not route. On the same hosts, with 200 million coins in 108 shards, the lane took 0.49, p50 was 107 ms and p99 545.
  `retail`, whose clients route, had 124 and 422 ms on the full ledger, and its commit's hops took 29 ms.

### Its other windows

The first load machine had imported its part after 328 s, and the last after 369. A node then took 3.8 to 4.0 GiB. No answer was wrong. **The ledger was not audited,** since we ended the audit after the zone had been killed.

| in this order, at 500,000 a second | accepted | p50, ms | p99, ms |
| --- | --- | --- | --- |
| `gateways`, while the import's spools drained at full speed | 481,000 | 266 | unanswered |
| `gateways`, six minutes later: the table | all | 186 | 1,262 |
| `retail`, with both stores frozen for the middle ten seconds | all | 124 | 422 |
| **`gateways`, with a zone killed after five seconds** | **about 250,000 after the kill** | 20,054 | unanswered |

- **Draining spools lowers goodput,** which it must not. Frozen stores changed nothing that we could see.
- The stores never caught up. With no load, each of their machines used over a core on small requests. Under load the nodes made 1,340 requests a second, of which 1,120 were reads. [We found the readers later](stores-at-scale.md).
  Nodes also logged copies of sealed files to a store that "had no sound copy", and the horizon stood still for minutes.
- With a zone down, leaders had 1.57 busy cores and followers 1.43. Leaders took clients, and handshakes took 0.04 of a core on every node. Our control with 200 million coins was cut off by its own time limit.
- `status` printed a line for each of the 819 shards that lacked a replica.

## How the changes added up on 63 machines

Each cell is one run of `retail` with two real stores, as p50 / p99 in ms, and µs a payment. Only a row's cells shared their hosts.

| hosts, and rate | the grid of nodes | team leaders |
| --- | --- | --- |
| noisy, 500,000 | 443050a5: 101 / 602, 100 | 76829f8f: **167,000 accepted** |
| the same, 300,000 | 72 / 219, 127 | 75 / 4,080, 127 |
| others, 500,000 | | with steady leaders and batches: **320,000 accepted** |
| the same, 400,000 | deabbc1e: 88 / 317, 117 | 86 / 408, 98; with one shard for each team, 68 / 324, 94 |
| the same, 500,000 | deabbc1e: 98 / 696, 103 | 52790ed1, **with credit:** 83 / 279, 89 |

In the row of 400,000, a starved load machine raised every cell. The other three had 80 / 260, 72 / 220 and 61 / 177. In [three turns](../../results/machines/team-leaders.csv) on very noisy hosts, c4d8812d then had a p99 of 385, 2,769 and 4,784 ms at 500,000 a second, where deabbc1e accepted only 325,000 to 342,000.

The grid of 18 teams with its beat of 9 ms (c4d8812d) then took turns with direct links at 7 ms (0d39af9c), at 420,000 a second. The grid had 108 / 502, 141 / 770 and 112 / 528, and the links 95 / 428, 97 / 774 and 146 / 893.
Neither is clearly quicker. The grid stays, since its leaders sent 2,500 packets a second and not 4,150, and a payment took 97 µs and not 101.

On one machine, in turns of 22775759 with deabbc1e (`git show 3420fd27:results/one-machine/turns.csv`), nine small nodes took 73% of the CPU, with a p50 of 20 ms against 16. Six nodes at 150,000 a second gained only in p50. At 5,000 they took half as much CPU again, for a p50 of 8 ms against 13.

On 126 machines with 200 million coins and one shard for each team (05112681), `retail` had 73 / 383 at 500,000 a second. The four load machines that kept to their plans had 55 to 76 / 118 to 146.
**A million a second were accepted** for 12 s, at 127 / 635 and 93 µs. Followers were then fuller than leaders.

## A machine is full at three quarters

Five ways of scheduling took turns of three seconds at 350,000 a second. Cells give the median second's p50 / p99.

| as it is | an idle-priority loop on both cores | the lane on a core of its own | `SCHED_FIFO` for the log | and for the lane |
| --- | --- | --- | --- | --- |
| 59 / 174 | **91 / 338** | 60 / 287 | 59 / 167 | 57 / 166 |

We had guessed that a lane waits because a halted virtual core is slow to wake, so that the loop would help. It hurt badly, though it took only idle time. No machine was ever more than 1.7 cores busy.
We infer that the host's work for packets and flushes comes out of the same two cores, but have not measured the host. Only less work helps.

## What stood in the way after the first run

1. **Shards.** Run the full ledger again with the present `split_coins`, and stores that have caught up. Then let a team's shards share their entries' fixed costs.
2. **Small clients do not route,** so nearly all their payments pass two more leaders. They are the target's workload.
3. **With a zone down, one follower has a team's clients.** Signatures take 19 to 26 µs a payment on these machines, and the API 11.
4. **Packets.** A leader sends over 3,000 a second, and each takes about 80 µs outside Tollgate. A follower sends most of its 2,000 to clients.
5. **The hosts.** A tenth of the followers lose about half their processor, and keep too many clients. Load machines are starved too, so compare their figures with each other.

## The questions

We wrote each down before borrowing its cluster.

1. Do team leaders beat the grid of nodes on 63 two-core machines with two real stores, at 500,000 a second and beyond? Which threads are busy, and for what does a payment wait?
   One machine cannot say: its packets are far cheaper, and 63 processes at that rate need several times its cores.
2. Which form of the beat gives the shortest wait for the least CPU? Eight forms take turns of two seconds, so that the hosts' noise falls on all alike.
3. A lane waits for a core half as long as it runs, on a machine that is a third idle. Is that the time that a halted virtual core takes to wake, or other threads? Five ways of scheduling take turns.
4. Do the changes to handovers, packets, batches and credit hold 500,000 a second? Does a longer beat, a grid of teams, or one shard for each team gain? What happens at twice the capacity?
5. Does the full ledger, 4 billion coins on 126 machines with two real stores, carry `gateways` at 500,000 a second, with every zone up and with one down? Where does its time go?
6. In turns with deabbc1e, what does the finished build gain on 63 machines? Does it get through twice its capacity, a frozen zone and a slow tenth? We then asked, on the same machines, whether the grid of 18 teams had made it worse.
7. At the target's load for each machine, on 63, what do leaders and followers spend with a zone down, and to whom do their packets go? What happens in the seconds after the zone is killed, or frozen?
8. Which phases and length of the beat let a commit pass with the fewest waits? Does a leader that grants credit until it is busier carry more with a zone down?
9. With zones 25 ms apart, what does a preferred zone for the leaders gain, and what does the loss of that zone cost?
10. With the present shards and stores that keep up, what does the full ledger carry, with every zone up and with one down? How long does it take to serve again after every process is killed, and to repair a lost machine?
11. Can that ledger be restored from its archive alone within 30 minutes? We asked this on the machines of question 10, and wrote it down afterwards.
12. Does the grid of 70 teams carry twice what 36 do, and what fills first?
13. On 63 machines, three times each: what do 500,000 a second, a zone that is cut off and returns, a dead or frozen node, distant zones, a slow tenth and twice the capacity cost?
14. How does the rate that is carried grow from 63 machines to about 250, with stores that keep up and more load machines? We did not run this, and spent the time on the next.
15. On the full ledger, three times each and long enough for checkpoints: the headline and the million. At half load, with clients recorded: a lost machine, growing and draining, and every process killed. Then a restore.
16. On 63 machines with a zone down: how long do the hosts stall, and what do a payment's bare trips and syncs take there? What does each of five small changes gain, and each length of the beat, in turns of a few seconds? What do they gain together over 7648fcd8?
    One machine cannot say: its packets are far cheaper, and it has no grid of teams at that load.
17. On the full ledger with those changes: what is the headline, and where does its time go? How soon does every shard serve after every process is killed? Does a restore finish, and in 30 minutes?
18. Does the restored ledger carry the headline, and was the recording client a part of its tail? We asked this on the machines of question 17, and wrote it down while it ran.
