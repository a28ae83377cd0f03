# A thousand nodes on one machine, and growing under load

Subject: Speed

- **Decision:** Recovery from a silent peer must not add load: probes may be relayed, timeouts adapt, and dials are rationed.
- **Status:** In use. 1,000 nodes pass on 63 machines, and still overload a single one.
- **Key figure:** 1,000 nodes accepted 220,765 payments through faults with no violation, at a p99 of 66 ms.
- **What lost:** Dialling at once, and falling back to a direct link after a fixed 200 ms.

## Background

Unless it says otherwise, each figure is from one run on a quiet machine of 32 cores (AMD EPYC, no IFMA), 125 GB and
one disk. Raw results are in `results/chaos/`.

## From 3 nodes to 12, on 20 million coins

The scenario sizes each node for two cores. Three such nodes hold **105,000** payments a second (9d2e682, windows of 6 s).

```sh
tollgate bench --nodes 3 --set cores=2 --coins 20000000 --rate 80000 --capacity --seconds 6 --warm-up 2
tollgate-chaos --scenario scale-out --coins 20000000 --rate 52500
```

At half of that (bd62a44), no payment of 5.2 million failed, p99 was **65 ms**, and afterwards the busiest node had
**1.007** times the mean load. Rebalancing took 86 s and 54 copies. One second of the 98 had a p99 over 100 ms: 277 ms,
just after the nine nodes started. The slowest payment took 3.1 s; we did not find out why. Nothing needed fixing.
An earlier run was cut off by our own limit of 150 s, just after it had settled.

## A thousand nodes at rest

`tollgate-chaos --scenario thousand --nodes N --rate 2000 --coins 200000 --seconds 0` forms the cluster, measures it at
rest, and then kills, pauses and restarts the directory's leader and up to one node in fifty, under recorded load.

We expected forming to be the trouble: files, ports, threads, a thousand copies of the genesis. None of it was.

| nodes | commit | forms in | a node's CPU | its memory | the directory leader's CPU | its messages in | its bytes, both ways |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 300 | 9d2e682 | 0.8 s | 0.9% of a core | 45 MB | 4.9% | 375/s | (410 kB/s) |
| 1,000 | 9d2e682 | 2.3 s | 1.0% | 47 MB | 18% | 1,059/s | (3.1 MB/s) |
| 1,000 | bd62a44 | 2.9 s | 1.1% | 46 MB | 17% | 1,049/s | 640 kB/s |
| 300 | 6f7d476 | 1.8 s | 0.9% | 42 MB | 6.2% | 371/s | 210 kB/s |
| 1,000 | 6f7d476 | 4.8 s | 1.0% | 46 MB | 17% | 1,050/s | 650 kB/s |

The bracketed figures include the news of the first elections; the scenario now waits for that to pass. Memory is
resident, of which about 20 MB is the program and shared. A profile of idle nodes is flat: about 42 heartbeats and
replies a second, each waking several threads. Only rarer heartbeats would cut that much, and they would slow every
failover, so we left it. Here it takes eleven of the 32 cores before any payment comes.

## Under load, it destroyed itself

At 9d2e682 neither 300 nor 1,000 nodes finished. The grid needs 10,000 and 62,000 sockets; there were 123,000 and
713,000, and the larger run was killed for want of memory. Its logs held 660,000 failed dials and 30,000 that worked.
The burst of first mints made the cluster slow, and every remedy for a broken peer then made it slower:

| the remedy | why it made things worse | now |
| --- | --- | --- |
| ask a silent shard's members who leads | these probes never took the grid, so each was a new link | they may be relayed (19c5d3e) |
| go direct after 200 ms without an echo | when all is slow, that is every pair | wait four times as long as echoes usually take (5fa48fe) |
| dial at once | hundreds of handshakes shared a thread, and all passed their 2 s | four at a time (5fa48fe) |
| import 4,096 mints an endpoint | a thousand endpoints are not a thousand machines | as many as are accepted in 150 ms (2582dad) |

Every node also wrote its whole view to disk after any election anywhere; now only a lasting change does that (2df6b80).

With these (bd62a44), 1,000 nodes got through the mints on 55,000 sockets, but not through the load. Processors and
disk were both saturated, with about 900 threads waiting on the disk, and the scenario failed before its first fault:
the directory's leader did not give its figures within a second. Then it drifted to 178,000 sockets and 114 GB, and we
stopped it at 160 s. The logs showed 60,000 links closed as silent. And by reading the code: a validator here sends
about 7 requests a second, but sent 60 probes a second for each shard that was 200 ms late, and 20 more for each that
was down. Since 6f7d476 probes wait a further millisecond for each shard beyond 128, and the timeout of a link on the grid grows
with the time that the relays' echoes take. The price is that a validator in a cluster of 1,000 finds a new leader up to 0.9 s
later. We changed several things at a time, so we cannot say what each was worth.

## Where it stands (6f7d476)

**300 nodes pass** the same command that they could not finish before: 17 faults, no violation, no claim over 3.1 s,
p99 about 120 ms between faults, and 14,000 sockets. The directory's leader took 12% of a core under the load.

**On one machine 1,000 nodes still fail**, in the same way and before the first fault. We stopped
the run at 180 s. They no longer destroy themselves: 47 GB, 4,400 links closed as silent, and 1,005 elections where the
founding ones are 1,000 (before: 1,503). But sockets still crept up to 130,000, and handshakes are still high in the profile.

The machine is simply full. The 300 nodes left it no idle time, with 22 cores in the nodes and 200 threads waiting on
the disk, and 700 more nodes need seven cores just to rest. At two payments a second a node nothing is batched: every
message is a packet, and every entry a sync. We chose the rate before we knew that, and have not lowered it to get a
pass. The run needs several machines.

## On 63 machines (6e27d18)

The same rate and coins, with 16 nodes on each two-core machine and the default routing. This is `tollgate-chaos --endpoints`, with 63 of the
nodes as endpoints, and not the scenario above, which stays as it is. All 1,000 were up, with a leader for every shard, at the first look.

In 100 s, the machine of the directory's leader lost power, another with a member of the directory was paused for 8 s, and a node on each of
21 machines was killed. Two more machines were cut off for the first 64 s. We had meant 10 s, but the cut was left over from a first try, whose
load machine was lost before it could be judged.

220,765 payments were accepted, with **no violation**, and the audit passed. p99 was 66 ms, and the slowest payment took 2.7 s. An idle node
took 1.2% of a core and 47 MB. The directory's leader took 11% at rest and 13% under load, for 1,100 messages and 660 kB a second.

## With team leaders, witnesses and credentials

`cargo run --release -p tollgate-sim --example lane_cost NODES 0` runs the lanes of a cluster at rest, on simulated time.

| nodes | 54 | 120 | 300 | 1,002 |
| --- | --- | --- | --- | --- |
| a node's messages a second | 43.4 | 43.0 | 42.8 | 42.7 |
| their bytes | 8,824 | 8,751 | 8,761 | 8,769 |
| its CPU time, µs a second | 1,075 | 1,435 | 2,144 | 2,184 |

Those are single runs on a busy host. The CPU time doubled up to 300 nodes, and then stayed. A profile of 240 showed no function that stood out, and we take it for the cache that all those lanes share.

On real processes (ea862ac3, with credentials), the median node of 12 took 5.6% of a core, and that of 120 took 4.5 and 3.6% in two runs. But it had 38 sockets among 12, and 87 and 99 among 120.
The 120 formed in 56 and 22 s, on a host whose load average was over 400, although each node used only one second of CPU for that. So the times say little, but the 2,600 to 3,300 failed dials showed that a slow cluster still made work for itself.

We found one more cause by reading. A validator that has found any shard silent for 2 s asked another node about it in every tick, which is up to 20 dials a second, even while the directory could tell it of any move.
A cluster of 120 now asks 2.5 a second, and one in 2.9 s while the directory answers. Clusters of under 16 are as before. The price is that, with the directory down, a shard that has left all its known nodes is found eight times later.
We have not measured what that gains. Nor have we run 300 real nodes with witnesses, or repeated the growth from 120 to 159, which both need a quiet machine.
