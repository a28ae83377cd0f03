# One starved survivor, and a backlog that doubled everybody's packets

Subject: Overload and slow machines

- **Decision:** A client gathers its batches however long its backlog. A starved node on a grid leads, validates and relays nothing. A slow node that wins an election hands over before it serves. Lanes go first by default.
- **Status:** In use. A zone that falls silent beside slow machines still costs 3.7 s.
- **Key figure:** At 500,000 a second on 63 machines, a silent zone costs 1.5 to 1.8 s. It had cost from 2 to 67 s, on other hosts.
- **What lost:** Our belief that the lanes' priority was to blame.

## The problem

[On 63 machines](sixty-three-machines.md#a-silent-zone-again) a silent zone cost 4.3 s by default, and 10, 30 and 67 s with the lanes' priority raised. The aim is 2 s.

## What the logs show

These are seconds after the cut that cost 30 s.

| | |
| --- | --- |
| 0.6 | A machine that was losing a whole core to its host won all three elections of its team. |
| 1 to 4 | It wrote a quarter of its usual log. It kept the last of the three shards for 22 s. Every other survivor was idle for a fifth to a half of its time. |
| 5 | A load machine's packets began to rise from 57,000 a second to 125,000, and a usual survivor's went from about 10,000 a second to 16,000. |
| 5 to 15 | Now most survivors were full. The median payment took 200 to 400 ms. At least 15 nodes left the grid for a while, and wrote to every other node directly. |
| 15 to 29 | The zone was back, and the overload went on until the clients' backlog had gone. |

**The clients made the packets.** A client stopped gathering as soon as a full batch was due, and it counted the retries that its budget could not pay for. With 2,048 of those in line, each new request left by itself.
The cut of 67 s shows the same doubling. The cuts of 4.3 and 10 s do not. We have the packets from the machines' counters, and their cause from the code.

**Overloaded nodes left the grid** because a node counts the packets that direct links would need, and one that takes few turns needs few.

In the cut of 10 s, three starved machines won elections, against partners that were seven to eighteen times as quick. We take it that their logs were longer, since speed decides only between equal logs. The last had handed over about 3 s after the cut.

## The changes

Each has a test of its own. We could not time them one by one on 63 machines, so the last column has what we know of each alone.

| change | why | by itself |
| --- | --- | --- |
| A client always gathers. | Above. | With one team of four stopped, other nodes' API threads take 6% of a core, not 8%. Packets on loopback are cheap. |
| A crowded or starved node stays on the grid. | Above. | Not timed. |
| A winner that is clearly slower than a follower hands over before it serves. | It used to get the whole backlog first. | Not timed. |
| No leadership goes to a voter that has been silent for 250 ms. | After a cut, the planner ordered a handover to the dead node in 16 teams of 18, since that was the idlest. Each such order blocks its shard's next for 3 s, and would pause the shard for 0.7 s if it were obeyed. | Not timed. |
| A slow leader's wait goes on while its follower lags for a moment. | Each such moment used to restart it. | Not timed. |
| A starved node is spared. | See below. | At 40% of a core, its lane, API and signatures took 14% of a core during a cut, and now 5%. |
| A validator repeats its newest write after 300 ms without a reply. | Clients sent some nodes one burst and then nothing. A dead relay took it, and no later write passed it over. | Such payments took 1,090 ms. |

### Sparing a node

A node that had lost a whole core still got a quarter of its share of payments, since clients weigh latency against open requests. That kept all its links busy in every round: it received 8,500 packets a second, where its peers received 9,200.
So only a share of nothing relieves it. And four such nodes validate 2% of all payments, which is enough to set the p99.

This is how long a node waited for a processor, in medians over one run.

| cores stolen | under 0.2 | 0.2 | 0.4 | 0.6 | 0.8 | 1 or more | none, at half speed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ms | 0.5 | 1.0 | 1.4 | 1.8 | 2.9 | 4.6 | 3.2 to 5.2, in another run |

A node is *starved* when that is over twice the figure of most of its peers, and 1 ms more. We began with three times, which a machine at half speed barely passed.

- **The disk does not count,** since a node with slow syncs validates as well as any.
- **The node decides, and not the client.** A client hears only the sum of slowness and the wait for the lane, which is about the same for an idle starved node and a busy sound one.
- **A starved node doubles what it measures.** It would otherwise look well once spared, and get its work and a shard back.
- **Only a node on a grid can be starved.** In a small cluster it has few links, and its share would weigh heavily on the others.

### The first scouts

At first a validator repeated its newest write to any shard that did not yet count as slow. That failed the test of rivals on slow disks. Then it went by a record that is dropped when a shard owes nothing,
and so missed a burst after an idle spell, which took 1,376 ms. It now remembers for each shard whether the last write was quick.

## A calm second's slowest payment is a rival

One payment in a thousand is sent with a rival, and counts as decided when the loser has been rejected. Both take some of their coins, so one or both must abort, release, make a dry run and claim again.
With twelve processes and a median of 15 ms, a calm second's slowest payment took 121 to 140 ms, and the slowest without a rival 48 to 56. `bench` now reports both.

## Twelve processes

Each node had one core, at 80,000 payments a second on a grid. A real-time loop starved one node, and `SIGSTOP` silenced others. These are the slowest payments of single runs, in ms, on a machine that had other work.

| | efbd08f3 | 49dc1c7a |
| --- | --- | --- |
| a witness | 143 | 153, or 71 without a rival |
| a node | 844 | 647 |
| a leader falls to 15% of a core | under 1,000 | **1,377** |
| a zone, beside that node | 995 | 958 |
| a team without a majority for 6 s | 7,602 | **8,192** |

**This set-up never collapsed, with either build.** So it shows that the rules work, and not what they gain. The third row led to the rule on a slow leader's wait.

## On 63 machines

This is 526efed4 with the validators' queue (46449b0a), at 500,000 a second. Each row is one trial. **The hosts differ from all earlier ones, and the queue has its share in any gain.**

| | slowest payment, s | on the return | aim |
| --- | --- | --- | --- |
| a zone, for 12 s | 1.8 | 1.1 | 2 |
| a zone, with priority for the lanes, the log and the links | 1.5 | 0.7 | 2 |
| a zone, while six machines ran at half speed | **3.7** | 1.2 | 2 |
| a node | **1.05**, or 0.82 without a rival | | 1 |
| a witness | **0.48**, or 0.25 without a rival, as in calm seconds | | 0.3 |

With six machines at half speed, the median second had a p99 of 117 ms, against 118 just before. Four of those 22 seconds passed 130 ms, and so did two while the slowdown began.
All six counted as starved throughout, and none was given a shard. Each received about 1,100 packets a second, where such machines had received 2,300 at a lower load. With a whole team at half speed, the median second had 129 ms.

### The priority

Three settings took turns every 2 s for a minute. These are medians of about 18 seconds each, so the last two differ by little more than noise.

| who goes first | p99, ms | slowest without a rival |
| --- | --- | --- |
| nobody | 101.5 | 190 |
| **the lanes** | 95.5 | 159 |
| the lanes, the log and the links | 99 | 188 |

So `lane_priority` is now 15, except in local clusters. Lowering the other threads would need no privilege, but would put them behind every other program too. We did not time that.

## What is left

- **The 3.7 s.** One survivor had three shards and their backlog, and its lane was in turns all the time for 3 s. It waited for a core for two fifths of that, and still validated half its share. That cut had no priority.
- **The team's return was slower twice,** at 8.2 and 8.3 s against 7.6 and 7.7. In the run that we read, a leader was deposed as it woke, and its successor took 0.9 s. We do not know whether any of these changes makes that likelier.
- A very starved validator finds no write quick, and so sends no scouts. At 15% of a core, its few payments took 1.5 s in one cut of a zone.

## Wrong guesses

- **That the priority prolongs an overload.** On other hosts, efbd08f3 lost a zone for 2.5 s without it and 2.0 s with it. In the earlier pair, three survivors were losing a core during the second cut, and one during the first.
- **That three leaders on one survivor are too many.** Sound machines that led three shards were idle for about a quarter of their time, since clients then avoid them.
- **That one entry a round limits a shard.** Such leaders kept up, with commits of 17 to 27 ms, unless their only follower was starved.
- **That a team with two slow members needs a replica moved.** A move copies millions of coins, and stolen time comes and goes within seconds. We did not build it.
- **That a machine should count as slow for longer.** One that had been starved in the last 30 s was so again within 10 s in 8% of cases, and any other in 4%.
