# Who takes clients when a node is starved or behind

Subject: Overload and slow machines

- **Decision:** A node adds a price for the time that its host withholds, and a follower for a starved leader. Clients leave a far slower node at once. A node that is catching up comes after a busy leader, and clients keep a link in its place.
- **Status:** In use. On one machine, clients leave a starved node sooner. **On 63 machines that gained nothing in p99,** in one turn. The rule for a starved leader has shown no gain anywhere.
- **Key figure:** In its first second, a starved follower took 15 to 26% of its earlier payments, where it had taken 65 to 116%. In the next two it took 9% at most, against 41 to 96%.
- **What lost:** Refusing clients above a threshold, a lower priority for signatures, and refusing them while catching up. All lost on paper.

## The problem

With a zone down, a team's two nodes are both needed for every commit. [On 126 machines](where-the-time-goes.md#on-noisier-hosts), hosts took a core or more from both nodes of one team, and p99 was 12.7 s.
And when a frozen zone returned as another died, [the returning nodes had clients](annexes.md#figures) while they applied 20 s of log. We found these causes by reading.

- What a follower states rises with its own load too. A starved one with few clients states about as much as a sound one with many, so it keeps those few.
- Its slowness is a median, which takes 0.75 s to rise. A client then moves by steps of a quarter at most, each 250 ms.
- A follower's payments pass through its own leader, and its price said nothing of that leader.
- A node that was catching up already stated the last resort. **But so did every leader that had a queue,** and they tied. A client that routes had links only to followers, and opened no other for a last resort.

## A starved follower

Nine nodes with `cores=2` had a zone killed, and took `gateways` from 20 clients at 6,000 a second. One follower was then stopped for 65% of the time, in cycles of about 20 ms.
**It read that share from a file that the script wrote,** since we cannot make a host steal time. 63028f81 has the switches, and `git log -- trials/starve.py` finds the script.

Cells give the payments that it took, in percent of its rate before, for three runs in turns.

| | the first second | the next two | the next five | p99 of the run, ms |
| --- | --- | --- | --- | --- |
| neither rule | 116, 77, 65 | 96, 41, 59 | 55, 8, 13 | 191, 171, 65 |
| only the price of stolen time | 77, 73, 83 | 30, 10, 4 | 18, 25, 0 | 377, 59, 96 |
| only leaving at once | 92, 78, 81 | 37, 47, 56 | 12, 5, 18 | 190, 100, 59 |
| **both** | **26, 17, 15** | **9, 0, 0** | 0, 0, 7 | 96, 58, 54 |

So each rule needs the other. The machine's load average was 150 to 225, so the last column is only a hint.

## A starved team

27 nodes had a zone killed, and took 7,000 a second from 40 clients. Both nodes of a team were stopped in the same way. These are their payments together, in two runs.

| | the first second | the next two |
| --- | --- | --- |
| no rule | 92, 90 | 46, 22 |
| only the price of a starved leader | 83, 116 | 53, 78 |
| only leaving at once | 62, 25 | 42, 25 |
| those two | 58, 67 | 57, 27 |
| **all three** | **18, 23** | **0, 8** |

**The price of a starved leader gained nothing here.** It follows the wait for the leader's lane, which had time to spare at this load. We keep it for a full lane, which the machine was too busy to give us: at 15,000 a second even calm seconds had a p99 over 1 s.
So this does not reproduce the 12.7 s. A leader needs about 1.1 cores with no clients, and a team whose nodes both have less will still fall behind.

## Herding

We extended [the fluid model](small-clients.md#the-model) so that nodes notice their starvation late (28842965). It has no teams, so it cannot show what a spared node gains for its shards, only what the others pay.
Cells give the percentage of payments that their entry node delays by over 200 ms, as the mean of twelve seeds. Differences of about one point are noise.

| | a zone down, 280,000 | 340,000 | 260,000, and a third of the followers starved | all up, 500,000 |
| --- | --- | --- | --- | --- |
| neither rule | 3.7 | 6.4 | 12.4 | 0.5 |
| a price of 6 ms at half, or 12 | 3.9; 4.8 | 6.5; 6.4 | 10.4; 12.8 | 0.4; 0.6 |
| leaving at once | 3.1 | 4.1 | 8.3 | 0.4 |
| both, at 6 ms or 12 | 3.4; 3.6 | 4.5; 4.9 | 7.6; 8.4 | 0.4; 0.4 |

Leaving at once caused no stampede, which we had feared. The higher price was a little worse, so we took 8 ms. The local runs had 12 ms, and a memory of 400 ms.
From 380,000 with a zone down, every variant was overloaded.

## A node that catches up

A test with stub nodes shows a routing client go to the leaders and come back. **We could not reproduce the 8 s.** Nine local nodes at 10,000 a second caught up on 15 s in about one, even at a quarter of their speed.
The slowest payment took 1.2 s before and 1.7 s after, in one run each, and the returning nodes took 111 and 523 payments in their first half second. At 30,000 a second the machine was overloaded before any fault.
Leaders alone cannot carry the peak either, so some backlog will remain.

## On 63 machines

Each cell is one run at 250,000 a second. The first two rows took turns on the same hosts.

| | 3420fd27 | 7d18512b |
| --- | --- | --- |
| `gateways`, a zone killed: p50 / p99 in ms | 98 / 264 | **101 / 322** |
| the median of its seconds' p99, from the third second on | 207 | 221 |
| `retail`, a zone frozen for 20 s and then another killed: the slowest payment | 8.1 s, at bb62e925 on other hosts | 4.4 s |

**We had guessed that starved followers keep their clients, and over 30 s they did not.** With the old rules, the four followers that lost 0.74 to 0.96 of a core spent 0.02 to 0.04 on signatures, against 0.4 on sound ones.
So the new rules can gain only in the first seconds of a starvation. Sound followers were full in both runs, at 1.5 busy cores, and one turn cannot tell whether the higher p99 is noise or their price.

The last row does not compare: the kill came 2 s after the thaw in the later run, and 0.2 s in the earlier.

## The options that lost

| option | why not |
| --- | --- |
| A starved follower refuses, or states the last resort. | On some hosts a third of the followers lose over half a core. With a zone down, the others cannot take all their clients. A price gives them back. |
| Signatures and the API run at idle priority. | The lane already goes 17 steps before them. And [work in idle time hurt](where-the-time-goes.md#a-machine-is-full-at-three-quarters) on these hosts. |
| A follower adds every leader's wait. | When all leaders are nearly full, small differences between them would move all the clients. |
| A node that is catching up refuses. | Only the client knows whether another node can serve it. A follower with a slow disk may trail for good. |

## In detail

- **The stolen share** s is the machine's stolen time over its stolen and busy time, from `/proc/stat`, as a mean over 500 ms. The divisor is at least half of all the time. A node adds 8 ms × (s / (1 − s))² to what it states to clients, with s at most 75%.
  A CPU quota or another program does not show in it, and still counts only as [slowness](slowness.md).
- **A follower** adds twice its leader's slowness and wait for the lane, while the leader says that it is starved.
- **Leaving at once.** A client compares what a link states, times four, with its best link, or with its median if it routes. From 35 ms more, or 45 if it routes, a growing part of that link's requests goes elsewhere, and 60 ms later all do. Nothing of that is remembered.
- **A node that is catching up** states 10 s. Older clients take that for a last resort. A newer one uses the node only if no other link has room, and opens a stand-in, until the node states less or for 5 s. It asks a node as soon as a link that had failed is up again.
