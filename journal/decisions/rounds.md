# One turn of a lane for each round of packets

Subject: Packets and links

- **Decision:** The budget of packets is a node's only pacing rule. A lane takes one turn for each round and one after each sync, and writes its
  packets itself.
- **Status:** In use, but replication [no longer waits for the round](fewer-turns.md), and responses have their own budget.
- **Key figure:** On 15 two-core machines at 140,000 a second, p99 fell from 160 to 149 ms. Eight-core machines gained nothing, and use 5% more CPU.
- **What lost:** Lanes that wake for every message, no turn after a sync, and six timers: the gaps of lanes, signature threads, proposals, syncs
  and client streams, and a second budget for replication.

## The problem

A payment with a claim passed about 31 hand-offs between threads and six kinds of batching timer. We expected that a lane which runs to completion
would take a quarter or more off its latency.

All figures are `retail` with TLS on two-core virtual machines (AMD EPYC with IFMA), whose network is a tunnel that runs on the machines' own cores.
**Unless it says otherwise, each is one probe of 6 to 10 s,** on 3 to 10 million coins. Only rows of one group ran on the same machines, within two minutes. The same settings gave a
p99 from 112 to 132 ms in different groups, so a difference under a tenth means nothing. The old design is eee79b2, with an archive that encodes and discards.

## What the profile said

Fifteen machines at 100,000 a second, before the archive (d962de4). Of a machine's two cores, the node took 0.67. The tunnel and the disk's kernel threads
took 0.63, and the machine switched context 45,000 times a second. Each thread of the node spent at least as long waiting for a core as running:

| thread | running | waiting for a core | scheduled, a second |
| --- | --- | --- | --- |
| lane | 27% | 27% | 2,100 |
| network | 11% | 25% | 3,400 |
| signatures | 11% | 12% | 800 |
| public API | 8% | 26% | 2,100 |
| log | 7% | 10% | 900 |

More packets made it slower: p99 was 67 and 71 ms with a budget of 3,000, 88 with 8,000, and 103 with 30,000. So a design that sends at once was out.
But whatever a lane makes must wait for a packet anyway, so every other timer only adds a second wait. That suggested one clock for the whole node.

## The designs

Commit fe30e56 has all of them behind environment variables. We measured that change on top of eee79b2, and 2e5ea56 keeps the best.

| name | when a lane runs |
| --- | --- |
| rounds only | Once for each round. A follower's reply waits for the round after its sync. |
| replies | Also after a sync, but only to send the replies that waited for it. |
| **extra turn** | Also after a sync, with all its input. It then sends only replication. |
| eager | As in "replies", and it also takes each message as it comes, or even polls for it. It proposes only in rounds. |

Fifteen machines at 140,000 a second, in the order of the runs:

| group | design, budget | p50, p99 ms | CPU a payment, µs |
| --- | --- | --- | --- |
| A | old, 3,000 | 65, 154 | 93 |
| A | replies, 3,000 | 60, 137 | 90 |
| A | rounds only, 3,000 | 56, 133 | 88 |
| A | **extra turn, 3,000** | 56, 129 | 88 |
| B | replies, 3,000 | 76, 205 | 92 |
| B | old, 3,000 | 64, 186 | 90 |
| B | eager and polling, 3,000 | 73, 237 | 89 |
| B | eager, 3,000 | 68, 178 | 89 |
| C | replies with the streams' pause, 3,000 | 90, 212 | 92 |
| C | replies, 3,000 | 70, 161 | 90 |
| C | old, 3,000 | 72, 169 | 92 |
| C | replies, 2,000 | 62, 132 | 86 |
| D | extra turn with the streams' pause, 3,000 | 59, 162 | 90 |
| D | rounds only, 2,000 | 50, 116 | 85 |
| D | old, 3,000 | 60, 146 | 91 |
| D | extra turn, 2,000 | 45, 117 | 85 |
| E | rounds only, 2,000 | 50, 107 | 84 |
| E | old, 2,000 | 52, 117 | 91 |
| E | extra turn, 2,000 | 48, 114 | 87 |
| E | rounds only, 1,400 | 59, 118 | 82 |
| F | extra turn, 1,400 | 54, 121 | 82 |
| F | rounds only, 2,000 | 58, 146 | 87 |
| F | extra turn, 2,000 | 52, 132 | 86 |
| F | old, 3,000 | 58, 196 | 87 |
| G | extra turn, 2,000 | 54, 120 | 86 |
| G | the same with the signature threads' gap | 57, 132 | 87 |
| G | the same with the streams' pause | 61, 133 | 89 |
| G | replies, 2,000 | 64, 133 | 88 |
| H | extra turn on direct links, 2,400 | 52, 113 | 81 |
| H | extra turn, 2,000 | 45, 112 | 84 |
| H | old, 2,000 | 50, 115 | 88 |
| H | extra turn, 1,400 | 52, 111 | 82 |

Sixty-three machines. Each cell has p50 and p99 in ms, and CPU a payment in µs:

| design, budget | 100,000 a second | 250,000 | 500,000 |
| --- | --- | --- | --- |
| old, 3,000 (it sent up to 3,800) | 36, 71; 317 | 51, 116; 154 | 82, 223; 103 |
| **extra turn, 3,000** | 42, 81; 270 | 52, 112; 142 | 83, 225; 98 |
| extra turn, 2,000 | 52, 97; 230 | 60, 115; 127 | 79, 191; 93 |
| rounds only, 2,000 | | | 99, 258; 88 |

We kept the extra turn. "Rounds only" is simpler and as good on 15 machines, but on 63 a round lasts 6 to 9 ms, and a follower's reply should not wait for that.

## Longer runs

Fifteen machines and 6 million coins. Old and new ran alternately, three times each, for 32 s, which is long enough for checkpoints. No answer was wrong or missing.

| machines, rate | design, budget | p50, ms | p99, ms | CPU a payment, µs |
| --- | --- | --- | --- | --- |
| two cores, 140,000 | old, 3,000 | 63, 62, 65 | 172, 153, 160 | 93, 94, 92 |
| | **extra turn, 3,000** | 64, 63, 61 | 154, 144, 149 | 94, 92, 90 |
| others of two cores, 140,000 | old, 3,000 | 47, 48, 52 | 114, 118, 127 | 89, 88, 91 |
| | extra turn, 2,000 | 42, 43, 46 | 102, 100, 113 | 83, 86, 88 |
| eight cores, 300,000 | old, 3,000 | 43, 45, 46 | 76, 80, 80 | 92, 93, 96 |
| | **extra turn, 3,000** | 43, 44, 44 | 80, 81, 80 | 97, 98, 100 |

So we keep the design for its simplicity more than for its speed.

## Wrong guesses

- **That the hand-offs and timers were most of the latency.** With the same budget, removing them leaves the median where it was, though
  probes had suggested a tenth. The large gains in the table come from sending fewer packets, and the old design gains nearly as much from that (groups E and H).
- **That a lane should start on a message as soon as it comes.** It gained nothing, since the result waits for the round either way.
- **That the log needed its own gap.** It now syncs about 300 times a second on 15 machines, not 190, but each sync is shorter.

## What is left

- **The best budget depends on how full the machine is:** 3,000 or more at a light load, and 2,000 near its limit. We left the default alone, since 2,000 costs
  63 machines 16 ms at a light load. The next design to try adds to a round's cost the time that its turn waited for a core. By the table of threads above,
  that would move between those two budgets by itself. We have not built it. The time that a write takes would be a poor measure, since most of a packet's cost falls on other processes.
- **Hops are the bottleneck.** In the traces of 63 machines at 500,000 a second, the way to the shards and back takes 35 of the median's 80 ms, and 111 of the slowest
  percent's 241. Only fewer hops, or more CPU left for the network, will shorten that.
- **A node with four lanes now sends twice the IP packets,** 10,500 a second against 5,600, with the same number between nodes. We suspect that each lane answers
  each client stream by itself, which the streams' pause used to merge. Answers should leave once for each round. Six nodes on one large machine are not measured.
- The network thread still reads the sockets. It runs for 8% of the time, and keeps links and relays alive while a lane loads or stalls.

## Why leaders change in a healthy cluster

They are handed over, and not lost. In five loaded runs on 15 machines, leaders stepped down 95 times, and each had its successor within 72 ms, or 11 ms at the median.
An election would take 700 ms. In the same runs the directory found a node [slow](../retired/slow-machines.md) 30 times. One report of slow syncs is enough for that. The node then gives up
its two shards, and takes two back 15 s later. So even one change a second pauses a given shard of 63 for well under a thousandth of the time, and we left the rule as it is.
No probe met a stall of several seconds, but they were too short to rule one out.
