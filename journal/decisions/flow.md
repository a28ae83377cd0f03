# One policy on overload: a first attempt

Subject: Overload and slow machines

- **Decision:** Count each cause of `overloaded` apart, and keep the present rules of admission for now. A simpler policy with no I/O
  was built on the branch `flow`, and protected other clients less well in a surge.
- **Status:** The counters are in use. [retry-storms.md](retry-storms.md) later replaced the rules, and gave look-ups their own queue.
- **Key figure:** Offered 130,000 a second, the new policy refused no status query, and the present one 2.4 to 3.5 million a run. But
  other clients' p99 in a surge was 133 to 313 ms, against 130 to 188.
- **What lost:** Calling a flow a flood only once its own queue is 200 ms old.

## The problem

Clients with many connections and uneven arrivals have been told `overloaded` at a quarter of the load that the cluster carries, and a burst
of status queries was refused. A [flood](backpressure.md) is any stream that has offered a third more than it was served, which
is true of every burst. A lane that is late by 4 ms is then enough to refuse it. We could not tell that from outside, since all causes
of `overloaded` shared one counter, and we cannot try a change without a whole machine, since the rules are mixed with threads and clocks.

## What limits flow

| where | mechanism | its times | on the branch |
| --- | --- | --- | --- |
| node | 1. fair turns by cost; 2. a smaller share for floods and forgers | half-life 1 s; streams forgotten after 1 s | in `flow`, with 200 ms and 1 s |
| node | 3. refusing arrivals behind an old queue | 100 ms | in `flow`: 200 ms, and not for look-ups |
| node | 4. the same, sooner, after a refusal | 20 ms, for 250 ms | deleted |
| node | 5. shedding what has waited; 6. the same for floods | 500 ms; 50 ms | in `flow`: 1 s; 40 ms |
| node | 7. recognising a flood; 8. the retry delay | 100 ms to 1.5 s | in `flow` |
| node | 9. signalling pressure; 10. refusing floods under it | 4 ms or 10 ms; for 20 ms | in `flow`, without the 20 ms |
| validator | 11. a window for a slow shard; 12. no resending to it | 150 ms, over 200 ms | kept, but not for look-ups |
| validator | 13. refusing work for a silent shard; 14. the deadline | 2 s; 3 s | kept: they deal with failures |
| node | 15. the operator's rate limits | 10 ms | kept |
| node, mesh | 16. waiting for a batch; 17. the budget of packets | several | kept: they refuse nothing |
| API | 18. the allowance of anonymous connections | 1 ms, 3 s | kept |
| API | 19. connections; 20. requests and streams; 21. a stream's unanswered requests; 22. bodies and responses | | bounds on memory |
| node, validator | 23. unanswered requests; 24. a lane's mailbox; 25. tasks | | bounds on memory |
| ledger, mesh | 26. queued writes; 27. parking; 28. inputs in a turn; 29. a full ledger; 30. a link's outbox | | bounds on memory or on a turn |

On the branch, look-ups queue apart from payments, and a client's single calls share one queue. A flow is a flood when a quarter of
its requests have been refused, which first happens when its queue is 200 ms old. The ten mechanisms of admission become nine, in one
crate, and their twelve times become seven. That is less than we set out to
delete. Each of the nine answers a failure that [admission.md](admission.md) or [backpressure.md](backpressure.md) measured, or that the model shows.

## What the model showed

The branch's tests run the policy in a queueing model of three nodes, in about three seconds. In the table, a modest client needs half of
the capacity, beside a flood of 2.5 times the capacity, and one node runs at 0.8 or 0.7 of its speed. Each row adds to the one above.
These were throw-away settings. The first row is like the present rule on pressure, but the model has never run the present policy whole.

| | accepted, offered twice the capacity | modest p99 at 0.8, ms | at 0.7 |
| --- | --- | --- | --- |
| pressure lasts 20 ms, and counts against every flood | 0.90 | not run | 2,278 to 6,781 |
| it counts only against a node's heaviest floods | 0.90 | 1,560 | 3,103 |
| **it lasts until a response ends it, or 200 ms** | 0.98 | 118 | 187 |
| the same, but at most 40 ms | 0.98 | 304 | 1,562 |
| 200 ms again, with the lane late at 10 ms instead of 4 | 0.99 | 157 | 449 |
| no pressure at all | 0.99 | 479 | 4,050 |

**The timer was wrong in both directions.** A swamped lane's rounds grew to 130 ms, and it responds once in a round. So its signal ran out
after 20 ms, and the floods filled its next round. When all nodes were equally busy, the same timer kept them idle after the pressure had
gone. We first blamed the minimum share and the definition of a flood, and changed both to no effect, before we printed the rounds.

Holding pressure only against the heaviest floods earns its place after a stall of 600 ms. Without it the modest client was refused for one
shard in three, which kept it a flood: its p99 from three seconds later was 430 ms, against 37.

The model also shows two prices. At 0.8 of its capacity, a stall of 80 ms leads to a few refusals for the heaviest of 300 connections, and
at 0.7 to none. And a flood of look-ups is known only after about two seconds, during which a modest client's p99 was 120 ms.

A mild overload, of 1.2 times the capacity, came last and was the worst: 0.65 of the capacity was accepted. Keeping a flow's queue short
until nearly none of it is refused raised that to 0.91. Sparing one turn in sixteen from pressure, in place of the minimum share, left it
there, and moved the p99 at speeds 0.8 and 0.7 to 72 and 277 ms. Those two tests still miss their aims on the branch. We suspect that
refusals under pressure keep a flow a flood by themselves.

## On real machines

The present policy is that of 8cbbdda. The machines were noisy: a scenario's quiet p99 ranged from 27 ms to over 500. No run broke a promise.

`tollgate-chaos --scenario overload --capacity 58800`, for 20 or 30 s, each run on an eight-core virtual machine of its own. Three of
the new policy's runs lack the last change above. An earlier version, with the capacity found by search, was no better.

| | other clients' p99 in the surge, ms | p99 of a `retry`, ms | accepted of that capacity |
| --- | --- | --- | --- |
| present | 130, 152, 158, 188 | 75, 93, 95, 97 | 1.15, 1.52, 1.54, 1.67 |
| new | 133, 218, 223, 251, 279, 313 | 75, 81, 89, 102, 109, 150 | 1.14, 1.35, 1.35, 1.36, 1.38, 2.00 |

Two more runs of the present policy, with the search, had 157 and 226 ms. So both miss the aim of about 100 ms on these machines, and the new one by
more. We did not find out why. The sweeps showed no difference beyond the noise. In `early-children`, other clients' p99 amid orphans was lower
with the new policy in all four pairs: 121 to 504 ms, against 204 to 750.

Six two-core virtual machines under `tollgate bench`, alternately, for 8 to 10 s, with earlier versions of the new policy:

| | present | new |
| --- | --- | --- |
| `gateways` at 15,000 a second (p99 100 to 150 ms): `overloaded` | none in three runs | none in three |
| `gateways` at 45,000: payments and status queries refused, one run | 239,000 and 145,000 | 112,000 and none |
| `retail` at 130,000: accepted a second | 75,000, 81,000, 80,000 | 70,000, 73,000, 84,000 |
| the same: status queries refused | 2.8, 2.4 and 3.5 million | none |

So we did not reproduce refusals within capacity on this small cluster. Neither policy was offered twice its capacity for a whole minute.

## What is left

- Two parts of the branch look worth having under the present definition of a flood: a separate queue for look-ups, and pressure that
  lasts until a response ends it. Neither has been measured alone.
- The simulator's lanes take no time, so no queue would ever form in front of them. It needs a model of CPU time before it can run this policy to any purpose.
- The validator's window still refuses payments after their signatures are checked. Turning it into pressure would keep floods off every
  shard of a cluster whose zones are far apart, since it judges by latency. We did not try it.
