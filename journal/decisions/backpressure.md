# Floods and the slowest node

Subject: Overload and slow machines

- **Decision:** A lane that falls behind signals backpressure, and validators then refuse the requests of floods for the shards that it
  leads.
- **Status:** Replaced by [credit](credit.md). The rules for a silent shard, at the end, still hold.
- **Key figure:** With one node 25% slower, other clients' p99 in a surge was 54 to 114 ms. Without it, and with one node 35% slower, it was
  98 to 276 ms.
- **What lost:** A window steered by latency, refusing at the leader, pacing all nodes to the slowest, and sparing a node's followers too.

## Background

A *flood* is a stream that offers much more than it is served, and a *surge* is the period in which the scenario sends one. Any
other stream is *modest*. The background clients are modest, and ask for half of the cluster's capacity. "Accepted of capacity" is
the rate of accepted payments during a surge, divided by that capacity.

At three times capacity, background clients had a p99 of 946 ms on a Xeon with 32 cores, against an aim of 100 (d7bae7c). We
blamed the validators' window, which limits the requests outstanding at a congested shard, and refuses a flood and a background
client alike. **That was wrong.** We counted refusals where they are made, second by second, and that window had caused none.

All figures are from `tollgate-chaos --scenario overload` on that machine, cut short after the surge, with `--capacity` at 115,000 or 120,000 and
12 s unless we say otherwise. Settings were alternated. The machine is noisy: at a steady load a lane was busy for 45 to 72% of the time.
So we also made one node's lane spin for a fixed share longer, with a throw-away patch. **The runs are few, and only large differences count.**

## What happened

| in one second with a high p99 | its lane is busy | requests of its own clients that it answers |
| --- | --- | --- |
| the slow node | 99% | 19,000, where background clients alone ask 30,000 |
| the others | 80 and 85% | 87,000 and 70,000 |

A lane does all of its shards' work in each round, and then takes a bounded number of new requests. So a busy node admits less
from its own clients. But three quarters of a lane's work is for its shards, and comes from the clients of all nodes. So the
floods that the two quick nodes admitted used up the lane of the third node, which then turned away its own background clients.
Which node was slow changed every few seconds. Its profile had the same shape as the others', and everything in it simply took longer.

## Options

We rejected three options without building them. *A window for floods, steered by latency,* needs a target, and a cluster with
distant zones or slow disks would always miss it. *Refusing at the leader* wastes the signature checks and the payment's other
claims. *Pacing every node to the slowest* lets one machine of a thousand hold back all. So a lane that keeps requests waiting
signals *backpressure*, and validators refuse those requests of floods that need this lane. The remaining choice is which of its
shards to protect.

| shards for which floods are refused | accepted of capacity | background clients' p99, ms | accepted, one node 25% slower | p99 then |
| --- | --- | --- | --- | --- |
| nothing | 0.87, 0.96, 1.10 | 136, 157, 268 | 0.67, 0.80, 0.99 (35% slower) | 98, 254, 276 |
| every shard with a replica there (87f6945) | 0.94, 1.02, 1.02 | 50, 69, 93 | 0.67, 0.82, 0.87, 0.89 | 63, 119, 193, 201 |
| **the shards that it leads** (4df5448) | 1.02, 1.05, 1.05 | 59, 68, 103 | 0.73, 0.86, 0.95, 1.00 | 54, 66, 69, 114 |

These come from several successive builds, shortly before those commits. The last option lets a flood go on wherever there is
room, and is the simplest. But the slow node still has its work as a follower, and we saw that work alone overload a node. So we
built a second level: if a lane keeps requests waiting twice as long, floods are also refused for the shards that it follows
(7a052ba). With that level the cluster accepted 0.85 to 1.00 of capacity, against 1.01 to 1.18 without it, and with a slower node
0.86 to 1.06 against 0.96 to 1.18. Its p99 was no better, 57 to 147 ms against 51 to 86. We took it out (a7f393a).

## What else it took

- **The signal vanished when it was most needed.** At first only a modest stream's wait made a lane signal backpressure. But on a node that is far behind,
  background clients are refused too, so they count as floods and no modest stream is left. One run then collapsed to a p99 of 6.8
  s. Now a lane also signals backpressure if it holds back any stream for 4 ms.
- **A flood was recognised too late, and then not for long.** We had defined it as a stream of which half had been refused, and
  that took a third of a second to show. A quick node that served just over half never recognised it. Now a flood is a stream that
  has offered a third more than it was *served*.
- **Requests that backpressure refuses must count as not served.** At first they did not, because we feared that a background
  client which had once been taken for a flood would be refused for ever. But then real floods stopped counting as floods within
  two seconds. With one node 50% slower and `--capacity 100000`, p99 was 60, 142, 222 and 243 ms without the correction, and 59,
  70, 73 and 131 ms with it (c16c09a). It cost about 0.04 of capacity.
- **These refusals come after the admission queue, so that queue must be short.** We first limited it to as many requests as the
  stream is served in 40 ms. Such a limit can keep refusing a client that sends large batches. Once we had changed it so that it
  could not (3bb3a9f), floods slipped past it, and the p99 of the wait for a `retry` was 80 to 122 ms. Simply refusing every
  request that has waited 50 ms gave 57 to 82 ms, in less code (0c50091).
- Without the halved batches of [admission](admission.md#a-surge-that-did-not-end), p99 was 95 to 330 ms against 68 to 112. They stayed, [for a while](#full-batches-after-all).
- **Orphans are admitted as fast as they come,** so their stream did not count as a flood, though 50,000 a second filled their
  shard's lane. In `early-children`, 1,239 honest payments were told to retry. Now what a shard evicts or refuses counts as not
  served (d239ef8). In alternating runs, p99 during the flood of orphans was 194 and 253 ms without that, and 65 and 145 ms with
  it; the bad seconds came at the start, before the first evictions could show. Prefetching the orphans' outputs had also taken about
  7% of the lane, for nothing (4b79b1b). One full run after both had 59 ms, and no retry.

## What it costs

**On a steady machine it gains little.** An EPYC with 32 cores, the whole scenario with `--seconds 15`, three alternating runs:

| | accepted of capacity | background clients' p99, ms | the same beside a slow shard | p99 of the wait for a `retry`, ms |
| --- | --- | --- | --- | --- |
| without (77c606d) | 0.94, 0.99, 0.95 | 65, 52, 57 | 117, 52, 73 | 11, 8, 8 |
| with (c16c09a) | 0.93, 0.92, 0.93 | 51, 54, 51 | 70, 69, 65 | 58, 58, 58 |

We keep it, because 3% of the throughput in an overload is a fair price for not collapsing when one node is slow.

The cluster accepts only what its slowest lane leaves room for, while "capacity" is the best rate that a search has seen. So the
share that is accepted varies from run to run. When a node cannot carry even the background clients' half, nothing here helps. The
simulator has no backpressure.

## Greedy clients that do not count as floods

A review by somebody else found what we had not thought of. A client that makes many single calls, or that asks again only when it is answered, is served nearly all
that it offers. So it does not count as a flood, yet can keep a lane under backpressure. An honest client's burst beside it *does*
count as a flood for a moment, and was guaranteed no share at all.

`overload` now has that case (7d70a5c): 8,192 status queries always open at each endpoint, and a burst of payments every second. We expected starvation and
did not get it, since a retry tries another endpoint. But a quarter of each burst of 4,000 was refused, and none of the greedy
client's requests. Now a flood is refused only once it has been served a quarter of an equal share (48b716a).

| | slowest payment of a burst, ms | background clients' p99 in a surge, ms | the same, one node 40% slower |
| --- | --- | --- | --- |
| no minimum share | 430, 435, 438 | 42, 44, 45 | 58, 60, 60, 119 |
| **a quarter** | 232, 288 | 50, 52, 60 | 59, 61, 70, 119 |
| a sixteenth | | | 63, 158, 164, 244 |

The last column was measured after the wrong turn below. A sixteenth lies between the other two settings, so its results should
too, and we take its bad runs as a measure of the noise. We did not record any of those runs second by second.

Shares are equal between clients, and then between a client's streams. So a flood of single calls still leaves next to nothing to
a burst with the same credential.

**A wrong turn.** At first we also counted these refusals as not served in the total for the whole *node*. That raised the retry
delay that the node gave, so more retries were waiting when a surge ended, and with a slow node the surge went on for up to five
seconds more, in seven runs of twelve. With that undone (471c4f6), the surge was over within a second in all eight runs.

## Full batches after all

The surge still accepted only 0.83 to 0.87 of capacity in three full runs of four. A profile showed no waste to speak of, but even the slowest lane was idle for
several percent of the time, and its rounds were short. We had halved its batches before backpressure existed, so we tried full
batches again.

| capacity (three times as much is offered) | halved batches: accepted of capacity | background clients' p99, ms | **full** (c320691): accepted | p99 |
| --- | --- | --- | --- | --- |
| 140,000, Xeon | 0.88, 0.91, 0.95, 0.99 | 53, 54, 55, 249 | 0.96, 1.05, 1.10, 1.13 | 62, 66, 74, 74 |
| 130,000, Xeon, one node 30% slower | 0.94, 0.95, 0.96, 0.97, 1.17 | 46 to 107 | 0.99, 1.00, 1.15, 1.15, 1.22 | 59 to 106 |
| 140,000, EPYC | 0.89, 0.89, 0.98 | 48, 51, 83 | 0.92, 0.94, 0.99 | 56, 58, 59 |
| the capacity found, Xeon, 30 s | 0.83, 0.87, 1.04 | 48, 57, 63 | 1.01, 1.05, 1.07 | 65, 71, 81 |
| the capacity found, EPYC, 15 s | 0.86, 0.87, 0.89 | 52, 54, 57 | 0.94, 0.97, 0.97 | 62, 65, 68 |

**The last two rows flatter the change.** In all six pairs the search found a lower capacity with full batches, and on the EPYC the surge accepted no more payments (118,000 to 122,000 a second,
against 117,000 to 130,000). So we looked for a loss of capacity, and found none. `bench --capacity` on the same three nodes gave 131, 165, 173 and 180 thousand against 131, 146, 180
and 180. At 145,000 a second on the EPYC, p99 was 44, 46 and 50 ms against 57, 57 and 404. We cannot explain why those six
searches came out lower. By the first three rows the gain is 3 to 14%, for about 10 ms of the background clients' p99, and it is
less code. Batches of three quarters of the size gave results in between. Honouring backpressure for 8 ms instead of 20 changed nothing.

## In detail: when a shard is slow or silent

A validator writes each turn's requests for a shard into [one batch](../../crates/core/validator/src/shard_client/batches.rs), which has one record and one timer.
A request gets its own only if it is parked or turned away, if a route changes, or after 150 ms. The validator judges a shard by all its recent responses, since the fate of one request says little.

| the shard | what the validator does |
| --- | --- |
| is slow, or has a busy leader | It limits the calls that are open there, by [credit](credit.md#in-detail), and has further payments wait in [a line](lines.md). Settle and Release are always sent. |
| is silent for 200 ms | It asks the shard's members who leads. In a cluster of over 128 shards it waits up to a second longer. |
| is silent for 500 ms, with the same allowance | A client's request that reaches its deadline of 3 s while waiting for this shard is told `no_majority`. A shard that is answering replies just before that deadline, so that the client hears the true reason. |
| is silent for 1.2 s | If a follower still names the same leader, the fault lies between that leader and this node. Requests and responses then take a **detour** through the follower, until the direct path works again. |
| is silent for 2 s | It tells new work for this shard `no_majority` at once, so that it cannot crowd out work for other shards. A status query is still put to the shard's members, for 3 s. |

The node refuses payments that would wait in vain [before it checks their signatures](../../crates/server/admission/src/screen.rs). A shard that comes back
from silence is let in gradually, by the same limit.

An [Offer](../../docs/architecture.md#offers) counts against its home only from when its claims are granted, so a slow input does not make the home look slow.

A replica that turns a validator away, because it does not lead, tells it who does as soon as that is known. So after a handover the validator
sends its requests again at once, and waits for none of these timeouts.
