# The fixed costs: threads, wake-ups and rounds

Subject: Speed

- **Decision:** Lanes share one thread, which also reads their sockets, and get more threads only as they need them. Rounds pay for their entries, and last up to 8 ms on a busy node.
- **Status:** In use. **The aim of three cores and 20 ms at 5,000 a second is missed.**
- **Key figure:** Six nodes at 5,000 a second take 4.3 to 4.5 cores with a p99 of 21 to 23 ms. With these changes switched off they take 5.7 cores and 27 ms.
- **What lost:** More lanes, fewer shards, rounds that begin together, a turn for replication just before a round, and judging a thread's load by the wall clock.

## The problem

Six nodes took about 100 µs a payment at 150,000 a second, and five cores at 5,000. These are shares of all servers' CPU, from one profile each of 8dd51726 on a busy machine.

| a second | lanes | network | log | witnesses | API | signatures | archive |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5,000 | 43% | 13% | 13% | 12% | 9% | 3% | 2% |
| 150,000, not held | 48% | 5% | 4% | 2% | 4% | 20% | 11% |

At 5,000 a second, threads were scheduled 40,000 to 70,000 times a second, and a quarter of the time went on switching and waking. None of our own functions had 1%.
A saturated cluster spends only about 10 µs a payment on network, log and witnesses. **So fixed costs grow to fill idle cores, and limit capacity less than we had guessed.**

## The floor

One round of one node needs two appends, two acknowledgements, six packets for marks, about five for requests, and six syncs. On these virtual machines a packet costs about 50 µs
for both ends, and a sync 100 to 180. That is 1.4 to 1.8 ms, or 2.1 to 2.7 cores for six nodes with rounds of 4 ms, and the API and signatures add 0.6.
A payment with a claim may wait for three rounds, so longer ones miss 20 ms. The aim therefore lies at the floor of this protocol on these machines.

## What each change gained

Commit 8999733a has the designs behind environment variables. All runs are `retail` on six nodes with `cores=5`, on a disk, and **each figure is one probe of 4 or 5 s.**
The quiet machine is a 32-core EPYC without IFMA. The busy one has IFMA and a load average of 80 to 105, and the cluster had priority on 20 of its cores. Cells have cores, and p50/p99 in ms.

| at 5,000 a second; each row adds to the last | quiet | busy |
| --- | --- | --- |
| A thread for each lane and one for the links | 5.68; 16/27 | 5.40; 17/31 |
| One thread for them all | | 3.76; 18/34 |
| A round with entries costs 4 ms | 3.97; 15/24 | 3.63; 19/36 |
| **Replies go at the commit, if packets are to spare** | 4.29; 12/21 and 4.47; 13/23 | 3.65; 17/36 |

| each instead of the bold row | quiet | busy |
| --- | --- | --- |
| Rounds begin together, by the wall clock | 3.80; 13/23 | 3.69; 18/35 |
| A round with entries costs 6 ms | | 3.51; 17/35 |
| 12 shards, not 24 | 3.98; 12/20 | 3.67; 15/29 |
| Four lanes, not two | | 4.10; 18/34 |
| Replication gets a turn even within 1 ms of the round | 4.54; 11/19 | 3.93; 15/36 |

Aligned rounds halve the witnesses' wake-ups. But they need clocks that agree to a fraction of a round, and [lost on separate machines](fewer-turns.md). Fewer shards leave less to move when a cluster grows.

Under heavier load the quiet machine's host took up to two cores away at times, and equal settings gave a p99 of 50 and of 130 ms. These runs discard the archive. Cells have µs a payment, and p50/p99.

| | 200,000 a second | 15 nodes of one lane, on a grid, at 110,000 |
| --- | --- | --- |
| the first row above | 92; 54/128 | 144; 38/123 and 142; 21/50 |
| **the bold row** | 90; 34/82 | 136; 20/50 and 142; 39/130 |
| that, with replies only at the round | 84; 32/73 | |
| with four lanes | 98; 48/127 | |
| with 12 shards | 91; 47/194 | |

On the grid, lane and network threads together took 60 and 64 µs, against 65 and 68. So a single lane gains little by reading its own sockets. Most of the gain at a light load probably comes from lanes that share packets and syncs.

| thousands accepted of 320,000 | two lanes | four |
| --- | --- | --- |
| 128 requests may wait for a lane | 239, and 269 with the first row's settings | 282 |
| **512** | 295 | 312 |
| 512, and rounds of up to 9 ms | 323 | 307 |

A lane that starts 27,000 payments a second fills 128 places within a round. It then blocked the signature threads and took turns early.

The last two changes took turns three times on the busy machine, at 120,000 a second. Runs with over 60 µs are those whose lanes had parted, which costs 10 to 15 µs at this rate.

| | µs | thousands of packets a second | p99, ms |
| --- | --- | --- | --- |
| before | 56, 52, 69 | 21, 20, 34 | 84, 91, 60 |
| replication's input has a turn before the rest | 54, 65, 74 | 19, 28, 32 | 108, 62, 69 |
| and rounds of up to 8 ms, not 5 | 54, 53, 61 | 17, 17, 20 | 85, 84, 87 |

**The first of those shows no gain here.** It is meant for two-core machines, where a commit took about 19 ms against a floor of 7, and waits for a lane four times. We estimate 3 ms a payment there, and have not measured it by itself.

The log's thread now wakes once for a turn's jobs (4d2d891e). Its hold had hardly ever held, since a release left over from the turn before ended it. We saw no gain from that above the noise.

## Mistakes

- **Load by the wall clock.** On a crowded machine turns look long, so the threads parted and crowded it further. It is now CPU time.
- **Ending a round after letting go of the lane.** When the layout changed, another thread joined the lane's next round first, and the pacer's assertion stopped the node.
- **Dating a reply to the turn before.** After a pause, a shared thread may take a turn before it reads its sockets. [That rule](../fixed-bugs/node-remembers-a-lost-spend.md) now allows for it.

## Not built

- **Applying followers' entries after the packets have gone.** About 50 payments an entry take 0.2 ms, and it would add a state to every replica.
- **No wake-up for a leader's own sync.** It is about one wake-up in 25, and traces would show the sync as longer than it was.
- **Thin LTO for ordinary builds.** CI has three minutes to spare, and links dozens of programs. We did not time it. Releases have fat LTO, and the allocator was already mimalloc.
- **Several marks of a group under way at once.** An entry waits for the mark before it, which may be much of those 19 ms. It changes a rule of safety, so it needs the model first. It was [built later](overlapping-marks.md).

## In detail: threads

A node has threads for the public port, for signatures and for its lanes, and one that writes the log. Work passes between them in batches.

Waking a thread costs as much as several payments, so [one thread](../../crates/server/node/src/lanes/threads.rs) runs all lanes and reads the links to nodes and witnesses.
When a thread spends half of a core on turns, the links get their own and the lanes get twice as many, up to one each. For a single lane the limit is 70%. Half a second of low load undoes a step.

A lane takes a turn for each [round of packets](../../docs/overload.md#packets-and-links). It takes all its input, decides, and makes one entry for each shard that it leads.
The last lane to finish writes the packets of them all.

Replication does not wait for the round. An entry, an acknowledgement, a finished sync or a quorum of witnesses gets an extra turn, ahead of other input, whose
messages go at once. Such a turn makes no new entry, unless the rounds before and after it are both 4 ms away and the lanes are not [crowded](crowded-lanes.md).
A follower's reply to a heartbeat waits for up to 20 ms if an acknowledgement will follow, so that the two share a packet.

[Responses](../../crates/server/node/src/lanes/responses.rs) from all lanes are gathered, and each client stream gets its own in one write. After writing to three streams, a node waits
6 ms before it writes to any again. It never waits for more than 10 ms.

A lane never waits for a socket or a sync. What a slow peer does not take stays in its outbox. If a turn has lasted 10 to 20 ms, the links and the other lanes
go on without it on threads of their own. A round then waits 4 ms for it at most.

The public port's threads carry no messages between replicas, and run at a lower priority. A connection is **anonymous** until it shows
a token with the `pay` or `feed` scope. All anonymous connections together get about a quarter of a core, shared by address, and each is closed
after a few requests. Metrics and readiness are gathered from the lanes at most 50 times a second, however often they are requested.
