# Two stalls of eight seconds had one cause

Subject: Overload and slow machines

- **Decision:** A congested shard may have 600 ms of work open, where it had 200. Lost calls are repeated sooner, parked ones included. The quicker of two candidates wins, and a leader judges itself by its present slowness.
- **Status:** In use. A team whose three machines are all starved still builds a backlog.
- **Key figure:** On 63 machines at 500,000 a second, a silent zone costs 1.9 s where it cost 8.2, and a node 0.8 s where it cost 1.6. Each is one run, and [later ones were far worse](sixty-three-machines.md#a-silent-zone-again).
- **What lost:** A limit of a whole second of work. Making handovers cheaper was not worth building.

## The problem

[On 63 machines](sixty-three-machines.md#silent-machines) the slowest payment took 8.2 s when a zone fell silent, and once 8.6 s with no fault. With 18 processes on one machine, a zone cost 0.8 to 1.5 s.

**We suspected relays, dead witnesses and the clients' endpoints. The logs point elsewhere.** Every election was over 0.9 s after the cut, and the next second accepted 109% of the load.
Then the backlog grew again for two seconds, by about the traffic of one shard.

| | the zone | no fault |
| --- | --- | --- |
| a starved machine leads | It won the election, though it had been too slow to be given a shard for the last 98 s. | It was handed a shard just before it stood still for over a second. |
| its slowness, and its successor's | 17 and 2 ms | 21 and 4 ms |
| it began to hand over after | 1.7 s | 4.0 s |
| the handover took, where 0.05 s is usual | 0.6 s | 0.36 s |
| the backlog ended after another | 4 s | 2 s |

In both, the slowest payment of *every* second was answered at about the same moment, when the episode ended. The run had two million answers of `overloaded`. So those payments were not in a queue. They were refused again and again.

A validator limited a slow shard to as many open calls as it had answered in the last 200 ms. If a write takes longer than that with no queue at all, fewer are answered in each period than in the last, until only the spare calls are left.
The logs of that run do not show the limits themselves, so this last step rests on the code and on the model below.

## Each change by itself

**The limit.** `backlog_tests.rs` drives the real `ShardClient` against a queue, with clients that back off as the SDK does. The figures are the slowest payment, in seconds.

| work that may be open | writes of 300 ms for 5 s, with capacity to spare | two pauses and a slow spell, as in the zone's loss | half the needed capacity for 5 s |
| --- | --- | --- | --- |
| 200 ms | 5.6 | 3.3 | 6.4 |
| 400 ms | 0.3 | 1.9 | 6.3 |
| **600 ms** | 0.3 | 1.4 | 6.1 |
| 1 s | 0.3 | 1.15 | 5.7 |

A second fails the test that keeps [the earlier collapse](a-zone-at-full-load.md) away. The price of 600 ms is that a write to an overloaded shard waits three times as long.

**Repeats.** `silent_machines.rs` simulates 18 nodes with relays and nine witnesses, and one payment in four has an early child. A dead relay is trusted for 500 ms there. These are the slowest payments of eight seeds, in ms.

| | a node | a zone | a witness |
| --- | --- | --- | --- |
| before | 2,560 | 2,530 to 2,566 | 116 |
| repeats after 150, 300 and 600 ms, in place of one after 250 | 2,566 | 2,532 to 2,564 | 116 |
| a parked call is repeated when a later call was lost | 998 | 856 to 1,030 | 116 |
| **both** | 850 | 760 to 978 | 116 |

With 54 nodes and both changes, a silent node cost up to 706 ms in seven seeds, and 1,002 in one.

**Leaders.** Each of the first three rules has a test in `uneven_machines.rs`, which fails without that rule alone.

| rule | why |
| --- | --- |
| Of two candidates with equal logs, the clearly quicker wins. | The higher ID used to win, and a handover with a slow voter is a second pause. The two must be a majority: a review showed that three candidates could each withdraw for another. |
| A leader compares its *present* slowness with what its followers state. | The stated figure halves in six seconds. So a spell of one second passed the test of lasting for several, and the shard moved when it was over. |
| The wait falls with the square of the gain. | Six times as slow now takes 0.64 s, and took 1.6. Twice as slow takes 16 s, and took 8. |
| A follower waits twice its leader's longest recent silence, and not three times. | The elections in the zone's loss took 0.46 to 0.9 s. The bounds of 450 and 700 ms stay. It was not measured alone. |
| A shard that lacks a voter is split for its size only when an eighth over the limit. | The starved machine's shard was split in the middle of the episode, and the zone came back to need a snapshot. |

## All of those together

These are the slowest payments of single runs, in seconds. The 18 processes took 30,000 payments a second on a grid, and were stopped with `SIGSTOP`. The starved one ran for a tenth of the time.

| | 63 machines, before | after | 18 processes, before | after |
| --- | --- | --- | --- | --- |
| no fault, in a usual second | 0.4 | 0.4 | 0.13 | 0.14 |
| a witness | 0.6 to 1.4 | 0.57 | 0.14 | 0.15 |
| a node | 1.6 | 0.8 | 1.3 | 0.67 |
| a zone | 8.2 | 1.9 | 0.8 | 0.74 |
| the zone's return | 2.2 | **4.0** | 0.17 | 0.21 |
| a starved node | | | 0.8 | 0.9 |
| a zone, and a survivor that starves from the same instant | | | 2.2 | **3.3**, and 2.8 in a later build |
| six machines at half speed for 40 s | | **20.8** | | |

In the last row but one, the starved node won the election both times, since its slowness takes 0.75 s to show. Its election and handover were over 1.8 s after the cut in one run, and 2.3 s in the other, where validators had taken the shard for down.

The debug log now has each node's slowness, a sample of commit times, each limit and the oldest open call. It explained the other two bad figures.

**The return.** Leaders read what the zone had missed from their disks, up to 64 entries for each shard in one turn. On healthy machines a commit went from 35 to 225 ms for two seconds, and the shards counted as congested.
A turn now reads three, unless the majority needs that follower. The price is that it catches up later. This change and the next came after the runs above.

**Half speed.** Five of the six machines gave up their shards within 1 to 2 s, and most seconds then had a p99 of 125 to 175 ms. But the hosts were stealing 1.1 cores from one partner of the sixth, and after 22 s from the other too.
So the slowed machine was the quickest of its team, and led all three shards with commits of 250 ms. Then one shard left it twice with no word of a slow leader, which we take for the planner evening out: a slowness of 12 ms is not *clearly* above 10.
The first handover failed and the second succeeded, and that shard did almost nothing for 13 s. Now a leader whose commits have lately taken over 100 ms reports every slower voter as slow.

## What is left

- A shard that truly lacks capacity refuses payments at random, so its slowest payment waits for the whole episode: 6.1 s in the model, where a queue would give 2.5.
- The planner gives a machine at half speed a shard again after 5 to 25 s, since it looks well without one. It mostly hands that on within two seconds.
- A rival of a payment whose validator has died waits 700 ms for the claim, and so can take over a second.
- A calm second's slowest payment takes seven times the median on both set-ups. It [is a rival](starved-survivors.md#a-calm-seconds-slowest-payment-is-a-rival), and it alone breaks the aim of 0.3 s for a witness.

## What a handover costs

The ten minutes on 63 machines had 246 changes of leader. Half were slow leaders leaving, and half the planner evening out again. These are medians over the run's seconds, in ms.

| seconds | p50 | p99 | slowest |
| --- | --- | --- | --- |
| 400 with no change of leader | 51 | 112 | 379 |
| 200 with one or more | 52 | 120 | 410 |

**So we were wrong that handovers set a calm second's slowest payment.** All the seconds without one have a p99 of 132 ms together, against 136 for the run, and some of that gap is the slow spell that caused the handover.
Forwarding a deposed leader's requests would save about one hop of a handover's dozen, so we did not build it.

The changes left the rate as it was, at 29 changes of leader in 70 calm seconds. We did not damp it further, since even small handovers buy something. This is the median commit by the leader's slowness:

| slowness, ms | under 1 | 1 | 2 | 3 | 4 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| commit, ms | 7 | 10 | 15 | 19 | 23 | 31 |
| median slowness of the next 10 s | 0.9 | 1.3 | 1.8 | 2.3 | 3.0 | 5.7 |
