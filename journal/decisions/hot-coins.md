# Hot coins, chains and overload

Subject: Claims and rivals

- **Decision:** A leader parks rivals and early children outside the log, a validator sends a chain's Commits in order, and a sweeping
  client adapts its window.
- **Status:** In use. [bounded-turns.md](bounded-turns.md) and [starvation.md](starvation.md) cover hostile clients, which these runs
  missed.
- **Key figure:** 20,000 rivals for one coin were all answered in 52 ms, with one request in the log.
- **What lost:** A fixed window for chains, sending Commits as they come, and counting parked requests as congestion.

## Background

The leader's screening (`Proposer`), admission and the client's sweep chain were all written before they had met these loads. This is what
happened when they did. Each row is one run of `tollgate-chaos --scenario NAME`, with the cluster and its clients on one
otherwise idle 32-core virtual machine. `results/chaos/hot.jsonl` has every run's commit, flags and figures.

## The first runs (d87b477, 6 s each)

The search found a capacity of 197,000 a second, while the same machine also recorded every request and response. So the
background clients ran `retail` at half of that, 98,000, during each scenario. Before any attack they had a *quiet* p99 of 27 to
29 ms. No run had a violation.

| scenario | what it measured | background clients' p99, all / on the hot shard |
| --- | --- | --- |
| `storm` | 20,000 rivals sent in 2.2 ms, all answered in 52 ms; 1 request in the log | 38 / 37 ms |
| the same, but each rival also has coins of its own to claim | all answered in 76 ms, their coins spent again by 123 ms; 2 requests | 40 / 25 ms |
| `sweep-rivals` | 50,004 a second, p99 10 ms | 31 / 19 ms |
| `sweep-chain` | 49,718 links a second, p99 83 ms; a pause of 1.0 s when the leader was killed | 51 / 38 ms |
| `sweep-fan-in` | 49,644 a second paid and gathered | 42 / 31 ms |
| `sweep-siblings` | 50,594 a second, p99 36 ms | 41 / 33 ms |
| `early-children` | 29,738 payments out of order, none told to retry | 31 / 20 ms |
| the same amid 50,000 orphans a second | 132 MiB more memory on the worst node | **110** / 62 ms |
| `conflict-rings` | 54,116 payments, p50 26 ms, the slowest 340 ms | 34 / 22 ms |
| `overload` (three small nodes, capacity 97,500) | 1.10 of capacity accepted; p99 of a `retry` **266 ms** | 70 ms |

We had expected the storm with claims to fill the hot shard's log with Aborts. It does not: "spent" is final, so a
loser just releases. That holds only while the winner is decided within the 200 ms that a rival may wait with claims
in hand. The same 200 ms explain the slowest payments in `conflict-rings`: a real cycle of waits lasts until one member gives way.

## What we changed

**A `retry` came too late.** Admission refused requests only when they reached the head of its queues. Refusing on arrival (21c2239, see
[admission](admission.md)) took that p99 from 266 ms to 5 ms.

**Parked requests looked like congestion.** A validator limits its requests to a shard whose writes are mostly slow. It counted a
child that waited for its parent both as a slow write and as an outstanding request. So early children could get a healthy shard's
honest payments refused. It also sent each parked request again after a second, which doubled the orphans. Now the leader says
`Parked`, and the validator leaves that request out of both counts (fdc637d).

We found this by reading the code, and a unit test shows it. We guessed that the effect would be large, since on a busy machine
23,121 of 79,717 early payments had been told to retry. It was not: on the idle machine the old code told none to retry, because a
chain's other writes are quick enough to hide the slow ones. The gain we could measure is small, from one run each:

| p99 amid orphans | before | after |
| --- | --- | --- |
| on the hot shard, beside 1,000 payments a second | 28 ms | 17 ms |
| of all background clients, beside 100,000 (other changes lie between) | 110 ms | 93 ms |

## At full length (1e679c6, 30 s each)

One run each, with seed 2 and `--capacity 250000`, so beside 125,000 payments a second (`results/chaos/6-1e679c6.txt`).
No answer was wrong, but **`sweep-chain` failed, and every other run missed an aim for its background clients**. That aim is 100 ms,
or twice the quiet p99 if that is more. Misses are in bold.

| scenario | what it measured | p99 in ms, all / on the hot shard | the same when quiet |
| --- | --- | --- | --- |
| `storm` | rivals sent in **20 ms** (aim: 5), all answered in 140 ms; 1 request in the log | 270 / **176** | 141 / 82 |
| the same with coins of their own | sent in **8.8 ms**, answered in 236 ms, coins spent again by 451 ms; 2 requests | 177 / 103 | |
| `sweep-rivals` | 49,975 a second, p99 70 ms | **238 / 147** | 51 / 32 |
| `sweep-chain` | **25,455** links a second, p99 28.7 s; then it failed | not reported | |
| `sweep-fan-in` | 49,779 a second paid, 49,681 gathered | **1,032 / 232** | 156 / 97 |
| `sweep-siblings` | 50,070 a second, p99 268 ms | **259 / 212** | 112 / 70 |
| `early-children` | 149,544 payments out of order, none told to retry | **193 / 121** | 52 / 33 |
| the same amid orphans | 99 MiB more memory | **250 / 181** | |
| `overload` (capacity found: 68,750) | 1.42 of that accepted; p99 of a `retry` 14 ms; no leader lost; 54 ms afterwards | **268** | 89 / 61 |
| beside a greedy client, status flood, slow reader, forgeries, slow shard | | 167, 168, **197**, 94, 78 | |

`conflict-rings` was not run, for lack of time.

These are much worse than the short runs, and we cannot say how much of that is due to length. The load was a quarter higher,
the code was newer, and the virtual machine's host withheld about one core's worth of CPU time. The quiet p99 was already 51 to 156 ms,
against 27, so the capacity that we gave was probably too high for that machine on that day. In `overload` the search erred
the other way, so the surge was about twice what the cluster took, not three times.

## Finding the causes

We watched each thread's CPU time and its wait for a processor, second by second, beside the nodes' own meters. Runs marked
*shared* were on a Xeon that also ran builds and simulations, and stopped before the closing checks
(`results/chaos/hot-shared.jsonl`). There the same setting could vary by a third, so only large differences count.

**Background clients had probably waited for CPU time.** We could reproduce the misses above only on a busy machine. With other
work at equal priority, threads waited for a processor about half of the time, and `sweep-fan-in` on 8 cores had a p99 of 1,180
ms. With the cluster given priority on 32 cores, the *unchanged* code had 72 ms beside 176,000 payments a second. We had suspected
checkpoints, splits and long rounds, and none stood out.

**Some had waited for our recording client.** Its list of acks was reallocated whenever it doubled, under a lock that all clients
need, which took 17 to 36 ms each time. And when the scenario's slow reader began to read again, 32 threads fought for the
record's lock, once for each of a million answers. The load fell 2.2 s behind, and that counted as a p99 of 3,195 ms. With the
list kept in pages, and the lock taken once for each batch, it is 59 to 95 ms (fe6dffe).

**"The hot shard has no leader" was a stale status.** After about 50 s of high load the planner splits the hot shard, and the slow
chain had lasted that long. Asking for the status every 15 ms, we saw a new shard shown without a leader for 1.0 s while its
log said that it led. A lane reported at once when a route changed, but a route names the leader at its election, a moment
before it serves. A report in between said "following", and the next came a second later. Now serving counts as a change
(685946e), and the gaps that we saw were at most 35 ms. We have no logs of the failed run, so this explanation fits it but is not proven.

**The chain was slow for three reasons.** A lane rested 2 ms between rounds even when requests were waiting for admission, which capped it
near 64,000 a second (7fb9410). A hot shard's replica and the validator of its payments shared one thread (03afe6a). And once
behind, the client kept 8,192 links in flight, which is more than admission lets wait, and each refusal held up all later links for
100 ms (57e56b2). The table gives the links accepted in a second when 100,000 are offered for 5 s at the leader's own node, beside
175,000 other payments (shared, one run each, all without the lane's rest of 2 ms):

| | fixed window | window halved at a refusal |
| --- | --- | --- |
| one thread | 51,800 | 70,450 |
| two threads | 87,860 | 71,680 |

A fixed window is best while it is never refused, and worst once it is. Our first adaptive window shrank to 256 and grew by a sixteenth,
which was too timid: stalls kept it at 45,000 links a second (shared), and at 19,000 on 8 saturated cores. Now it shrinks no
further than 2,048, and is soon back at 4,096. We did not repeat the table with that.

**The time to send a storm's rivals** (its *spread*), 9 to 20 ms, included packing them into batches. That is now done beforehand,
and the time runs until the connections have taken up the last batch.

## At full length again

One run each, checked to the end, on an AMD EPYC without IFMA that ran nothing else (`results/chaos/hot-epyc.jsonl`). No violation.
The code is 59af31c, and the flags are the defaults unless given.

| scenario, cores | background load | what it measured | p99 in ms, all / on the hot shard |
| --- | --- | --- | --- |
| `storm`, 32 | 116,768/s | sent in 2.0 ms, answered in 129 ms | 63 / 56 |
| the same with coins of their own | | sent in **7.6 ms**, answered in 92 ms | 61 / 41 |
| `sweep-chain --seed 2 --capacity 250000`, 32 | 125,000/s | **40,644** links a second; the host withheld 413 core-seconds | **171** / **119** |
| the same with the quicker window | | 49,925, p99 104 ms; the host withheld 59 | 68 / 46 |
| `sweep-fan-in`, 32 | 123,818/s | 49,856 gathered | 64 / 40 |
| `sweep-siblings`, 16 | 51,460/s | 50,062 | 83 / 64 |
| `early-children`, 16 | 49,963/s | none told to retry | 61 / 37, amid orphans 70 / 48 |
| `sweep-rivals`, 8 | 21,518/s | 50,000 | 47 / 34 |
| `conflict-rings`, 8 | 34,680/s | the slowest 506 ms | 68 / 48 |

`overload` is in [admission](admission.md#a-surge-that-did-not-end).

## On a Xeon with IFMA (d7bae7c)

One run each with seed 1 and the defaults, alone on 32 cores. No violation. The background load is half of capacity, so a quicker
cluster gets a heavier one, and misses more aims.

| scenario | background load | what it measured | p99 in ms, all / on the hot shard |
| --- | --- | --- | --- |
| `storm` | 148,806/s | sent in 1.2 ms, answered in 53 ms; 1 request in the log | **137** / 43 |
| the same with coins of their own | | sent in **7.1 ms**, answered in 135 ms, coins spent again by 291 ms | **157** / 54 |
| `sweep-chain` | 123,900/s | 49,672 links a second; a pause of 0.9 s at the kill | **229** / **180** |
| `sweep-fan-in` | 159,600/s | 49,907 gathered | 66 / 37 |
| `sweep-siblings` | 148,736/s | 50,052 | 72 / 44 |
| `early-children` | 168,599/s | none told to retry | 53 / 32, amid orphans 86 / 67 |
| `overload` | 60,412/s | **2.54** times offered, **0.82** accepted; p99 of a `retry` **506 ms**; **258 ms** afterwards; no leader lost | **946** |
| beside a greedy client, status flood, slow reader, forgeries, slow shard | | | 39, 73, 53, 34, 94 |

The worst seconds had a p99 of about 200 ms, which is the retry delay that a validator gives when it takes a shard for congested.
So we blamed that mechanism, wrongly. There were four causes. Three follow, and the one behind the surge has [a page of its
own](backpressure.md).

**The storm's background clients had waited for our recording client again.** No node kept a request for over 45 ms, but in each storm the load's threads stood still
for 82 to 95 ms. Thirty threads took one lock for each of 20,000 answers. With one lock for a batch (77c606d), and the same nodes, p99 was 45 and 84 ms, not 124 and 132.

**A chain filled its leader's lane.** The lane was 79% busy, against 37% without the chain, and saturated whenever the machine
slowed. Then the client's 8,192 links stood in a queue in front of everybody. Two fifths of the chain's cost was parking: claims
are granted in any order, so most Commits came before their parents', and were judged twice with three look-ups in the history. Now
the validator sends them in order (e41d0fe), and that lane is 55 to 63% busy. Runs of 15 s beside 130,000 payments a second,
alternated within each group:

| Commits | the client's window | links a second | background clients' p99, ms |
| --- | --- | --- | --- |
| as they come | 8,192 | 48,650, 49,866, 49,877 | 132, 230, 244 |
| | 3,000 | 48,842, 49,243, 49,693 | 69, 97, 136 |
| | 2,048 | 41,130, 45,558, 48,786 | 59, 90, 105 |
| as they come | halved when a link takes 40 ms longer than the quickest | 48,755, 49,568 | 91, 121 |
| in order | 8,192 | 49,849, 49,876 | 78, 236 |
| **in order** | **halved in that way** (8eb4e36) | 49,884, 49,885 | 60, 86 |

Neither was enough alone. We thought of a budget for each client in each round at the shard, which would also work against a
client that does not limit itself. We did not build it then. [bounded-turns.md](bounded-turns.md) later added a backlog that is
fair between clients.

**Purging the log stalled the disk,** about 12 s into every run: see [disk-io](disk-io.md#purged-log-files). Without that, three runs of 20 s had 48 to 51 ms.

## Across leader changes and splits

The simulator's random runs have rivals, children and chains, but nothing showed that one was waiting when its leader went. Now `crowded-crash`,
`crowded-step-down` and `crowded-split` hold up a shard's log until 7 rivals wait behind one that has been screened, 4 children
are parked and 6 links are unacked. Only then do they inject the fault. They detect that state by watching the messages, since a
new `reached` mark would have changed the run of every random seed. Each passed seeds 0 to 19,999, so they found no bug. To see
that they can fail, we broke the system:

| what we broke | caught by, in 100 seeds | by 300 random seeds |
| --- | --- | --- |
| a leader that steps down drops what is parked | step-down: 100 | no |
| it says "accepted" to what is queued | step-down: 100 | yes |
| a split drops what is parked | split: 84 | no |
| a split tells it to retry | split: 100 | no |
| rivals are not screened | each: 100 | no |
| children are not parked | each: 100 | yes |
| a parent does not wake its children | split: 91 | no |
| Commits are not sent in order | each: 100 | no |
| a validator never sends a parked request again | split: 58, crash: 100 | no |
| it never learns of the next leader | crash, step-down: 100 | yes |

The random runs miss seven of these bugs, because they cost only time and some retry hides them. So the scripts also demand that a
living leader answers all that it parked, and that those who waited through a crash or a split need not ask again. At first we
demanded that only after a split, and `crowded-crash` missed the bug in the ninth row.

## What is still open

- **The storm's spread is the worst of 13 storms,** so the aim is missed if the sender is preempted in just one of them.
- **A chain is kept from queueing only by its client.** A client that keeps far more links in flight can still delay its shard's
  other users, until validators find the shard congested. In one run on a shared machine, 60,000 links at once took another token's
  median from 7 ms to 12 ms, and none of its payments was refused.
- **A chain needs CPU to spare.** Eight cores that carry half of their capacity have too little left for 50,000 links a second.
  Beside 40,000 payments they made 44,230 (shared).
- **A starved machine broke the 10 s of promise 3.** `early-children --seconds 16 --capacity 1000 --coins 20000` ran
  while other work held the load average near 400. Even the quiet p99 was 9 s, leaders stepped down for want of a quorum
  again and again, and one claim lasted 11.9 s (14 violations, no wrong answer). The promise allows for the time without
  a majority, but the record knows only of outages that a scenario causes. We did not prove that they account for it all.
- **`--capacity` is taken on trust.** On the crowded machine, `overload --capacity 60000` could not even carry half of
  that. It broke no promise and lost no leader, but its background clients waited 20 s.

## How the scenarios measure

- The sending of a storm is timed until the connections have taken up the last rival, not until it reaches a node.
- A shard's log cannot tell rivals from the workload, so their requests are counted in a last storm with the load stopped.
- In a surge every retry takes the place of a new payment. Otherwise three times capacity would snowball into thirty,
  and the clients' backlog, not the cluster, would decide when p99 is normal again.
- A slow shard is a node that is stopped for 350 ms in every 500. Background clients are those who need none of the shards it leads.
- The capacity is the highest rate that holds for 2 s, or what the cluster accepts of it over 10 s if that is less (2861763).
  Held for 10 s, five of six such rates had a p99 of 126 to 2,376 ms; the correction was 0 to 6%.
- To find the hot shard's leader, a scenario asks again for up to 500 ms. That covers a hand-over, or the end of an election, but not a whole one.
- `--keep` keeps the nodes' logs of a run that passes. Those of a run that fails are always kept.

## In detail: the proposer: hot coins and early children

A shard's leader screens every request against the state that it has applied and the entries that it has proposed. Screening only
saves work: each write is judged again, by the same function, when it is applied.

- A request whose answer can never change is answered without a log entry.
- Of several rivals for a coin, one enters the log. The others are **parked** in memory, and answered together when it is decided.
- An **early child** is a payment that arrives before its parent. It is parked for up to 2 s. It wakes when the parent is *proposed*,
  and enters the log right behind it, so a chain of payments can advance by thousands of links in one round of Raft.
- Few links of a chain need parking, because a validator holds a Commit back for up to about 100 ms while its parent is still claiming.
- The leader replies `Parked`, so that the validator does not mistake the wait for a slow shard, and waits longer before resending.
  If the write waits for a rival and the deadline passes, the client hears `input_held`.
- A child with many parents resumes at the input that it waited for, and is judged as a whole only after the last parent has arrived.
- A leader screens about 8,000 inputs for a shard in one turn of its lane. The rest waits in a backlog that is fair among clients, so
  heartbeats and other clients' requests are not held up by one large batch. Within one client's writes, those of attempts that have passed a dry run go
  first, so that a coin's holder does not wait behind its rivals.
- Parking is bounded in bytes. When it is full, the client that uses the most loses its oldest requests.
- Once a write has been queued for 500 ms, new payments are refused while the queue holds more than the log [drained in the last second](../../crates/core/ledger/src/proposer/drain.rs), and over 16 KiB.
  On a slow node that second grows by three times its slowness and four times [its witnesses'](../fixed-bugs/slow-witnesses-taken-for-a-queue.md), and the 16 KiB by 80 bytes for each millisecond of that. So the writes that end claims never wait long behind new work. A copy of a queued Abort is parked.
- The queue for work that finishes a payment is four times as deep as the queue for work that starts one.
- While any of a shard's nodes is near its memory limit, payments with more outputs than inputs are told `ledger_full`. Inputs on other
  shards free no memory here, so the shard also stays within 4,096 coins of the fewest that it has held since it became full.
