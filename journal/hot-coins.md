# Hot coins, chains and overload

The desk, admission and the client's sweep chain were all written before they had met these loads. This is what
happened when they did. Each row is one run of `tollgate chaos --scenario NAME`, with the cluster and its clients on one
otherwise idle 32-core virtual machine. `results/chaos/hot.jsonl` has every run's commit, flags and figures.

## First contact (d87b477, 6 s each)

The search found a capacity of 197,000 a second, with the clients' record being kept on the same machine. So
`retail` ran beside each scenario at 98,000, with a quiet p99 of 27 to 29 ms. No run had a violation.

| scenario | what it measured | bystanders' p99, all / on the hot shard |
| --- | --- | --- |
| `storm` | 20,000 rivals sent in 2.2 ms, all answered in 52 ms; 1 request in the log | 38 / 37 ms |
| the same with coins of their own | all answered in 76 ms, their coins spent again by 123 ms; 2 requests | 40 / 25 ms |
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
in hand. The same 200 ms is the tail of the rings: a true ring stands until one member gives way.

## What we changed

**A late `retry`.** Admission refused from the head of its queues. Refusing at the door (21c2239, see
[admission](admission.md)) took that p99 from 266 ms to 5 ms.

**Parked requests looked like congestion.** A validator holds back from a shard whose writes are mostly slow, and
counted a child that waited for its parent as a slow write and as a reply owed. So early children could get a healthy
shard's honest payments refused. It also sent each parked request again after a second, which doubled the orphans.
Now the leader says `Parked`, and the validator leaves that request out of both (fdc637d).

We saw this by reading, and a unit test shows it. We guessed that it would be large, since a crowded machine had
told 23,121 of 79,717 early payments to retry. It was not: on the idle one the old code told none, because a family's
other writes are quick enough to hide the slow ones. The gain we could measure is small, from one run each:

| p99 amid orphans | before | after |
| --- | --- | --- |
| on the hot shard, beside 1,000 payments a second | 28 ms | 17 ms |
| of all bystanders, beside 100,000 (other changes lie between) | 110 ms | 93 ms |

## At full length (1e679c6, 30 s each)

One run each, with seed 2 and `--capacity 250000`, so beside 125,000 payments a second (`results/chaos/6-1e679c6.txt`).
No answer was wrong, but **`sweep-chain` failed, and every other run missed an aim for its bystanders**. That aim is 100 ms,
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
the code was newer, and the machine's host kept it waiting for about a core's worth of time. The quiet p99 was already 51 to 156 ms,
against 27, so the capacity that we gave was probably too high for that machine on that day. In `overload` the search erred
the other way, so the surge was about twice what the cluster took, not three times.

## What is still open

- **`sweep-chain` failed at full length:** "the hot shard has no leader". The scenario asks for the status 5 s into its second
  chain, to find the leader to kill, and there was none, though nothing had been harmed. We have no logs, and do not know whether the
  leader had stepped down or the status was behind, nor why the first chain made half its rate. The scenario is unchanged.
- **A starved machine broke the 10 s of promise 3.** `early-children --seconds 16 --capacity 1000 --coins 20000` ran
  while other work held the load average near 400. Even the quiet p99 was 9 s, leaders stepped down for want of a quorum
  again and again, and one claim lasted 11.9 s (14 violations, no wrong answer). The promise allows for the time without
  a majority, but the record knows only of outages that a scenario causes. We did not prove that they account for it all.
- **The slow reader** cost bystanders a p99 of 167 ms in one run, against an aim of 100 (55 ms in another). We suspect
  the moment when it reads again, and half a million answers reach the process that also times the bystanders.
  `p99_ms_each_second` would show that, but the run was made before we had it.
- **The good figures above are from runs of 6 or 12 s, not the default 30.** An earlier chain of full length ran on the crowded
  machine. It made only 10,200 links a second there, but 2 million links came through a split and a move of their
  shard and a killed leader with no violation.
- **`--capacity` is taken on trust.** On the crowded machine, `overload --capacity 60000` could not even carry half of
  that. It broke no promise and lost no leader, but its bystanders waited 20 s.

## How the scenarios measure

- The release of a storm is timed until the last rival is handed to its connection, not until it reaches a node.
- A shard's log cannot tell rivals from the workload, so their requests are counted in a last storm with the load stopped.
- In a surge every retry takes the place of a new payment. Otherwise three times capacity would snowball into thirty,
  and the clients' backlog, not the cluster, would decide when p99 is normal again.
- A slow shard is a node that is stopped for 350 ms in every 500. Bystanders are those who need none of the shards it leads.
- The capacity comes from trials of 2 s, and is a little low: that is how more than all of it can be accepted.
