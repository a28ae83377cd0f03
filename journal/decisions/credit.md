# Credit from busy leaders

Subject: Overload and slow machines

- **Decision:** A leader says in its replies whether its lane is busy. If it is and its writes are late, each validator keeps only about 130 ms of that shard's work open, or 280 if few shards are so. The rest waits in lines, or in the fair queue if most shards are full.
- **Status:** In use. It replaces [backpressure](backpressure.md) and the validator's fixed 600 ms of work. Under overload the admitted wait about 270 ms at the median and 800 ms at p99, in the simulator, so the aim of 300 ms is missed.
- **Key figure:** In the simulator, three teams that were offered twice their capacity accepted 97% of it. Before, they fell to nothing at 120%, or at 90% once a leader was killed.
- **What lost:** Judging by the leader's word alone, judging by delay alone, one window for the whole node, and credit that the leader counts out.

435354d0 has switches for the target of queueing and the threshold of busyness.

## The problem

Team leaders collapsed on 63 machines at 500,000 a second, and accepted 167,000. Followers admitted payments while their own lanes were idle, so the mailbox paced nothing. The only other limit began after 600 ms of slow writes, and allowed 600 ms of work.

The simulator's lanes took no time, so it could not show this. They now [can](../../crates/testing/sim/src/processor.rs): a turn takes all input, and costs 100 µs for each request to a shard. Nine nodes in three teams then carry about 6,000 payments a second, and collapse as the real ones did.
The model has no relays, signatures or clients that retry, and it charges as much for a small request as for a large one.

## What feeds a collapse

We printed what each long turn held.

1. **Dry runs and renewals.** Once a write takes 400 ms, a validator that is not busy [begins with a dry run](cautious-attempts.md), and renews each claim every 100 ms. A team's follower is never busy. Renewals were over nine tenths of a collapsed leader's input,
   and kept it collapsed even under a tight limit. Nobody had suspected them. A validator is no longer cautious for 5 s after any leader has said that it is busy.
2. **Late feedback.** Replies come once a turn, so a rule that takes a step for each reply slows down just when it is needed. Steps are now in proportion to time.
3. **Timed copies.** A silent shard was sent every open call again each second, and each status query went to all its members after 200 ms.

## Figures

These are single runs of `claim_limit/overload.rs` or of its first form, which is deterministic. Cells give the accepted share of the capacity once the load had lasted a few seconds. "Before" is the first form with its signal switched off, which lacks the old backpressure, as the simulator always did.

| | before | the leader's word alone, at 85% | the same, at 95% | **delay and word, and no caution** |
| --- | --- | --- | --- | --- |
| a ramp to 120% | 0 | 100 | 101 | 101 |
| a step from 60% to 200% | a claim outlasted 10 s | 100 | 99 | 97 |
| its p50 and p99 in the node, ms | | 350, 720 | 350, 800 | 265, 550 |
| a step from idle to 200%, and then syncs of 60 ms | 1 | 0 | 0 | 104 |
| hops of 13 ms, offered 200% | 0 | 82 | 0 | 95 |
| a leader is killed at 90% | 0 to 26 | 90 after 2 s | 90 after 2 s | 90 after 2 s |
| one leader at a quarter of the speed, offered 80% (about 48 is possible) | 0 | 25 | 27 to 65 | 49 |

The last column changed several things at once, and we did not part them. A second after the surge, p99 was back at 56 ms. A target of 40 ms of queueing gave a median of 245 ms and 97%, and one of 60 ms gave 290 ms and 100%.
With the delay in the rule, a threshold of 50% did as well as one of 65%.

Eighteen real nodes on four cores of a very noisy machine were offered 120,000 a second for 10 s, once each. They accepted 482 a second before, 13,000 with the leader's word alone, and 61,000 with both. The runs were twenty minutes apart, so only the size of the difference counts.

On those cores, a client sent 15,000 a second while another added 60,000 for 10 s. The first one's p99 was normal 1 s after that, in one run, but had been up to 7 s meanwhile. We had no quiet machine on which to find the capacity.

On 63 machines at 500,000 a second, one run of 52790ed1 accepted all, with a p50 of 83 ms and a p99 of 279. It had many other changes since the collapse.

### Later changes, each by itself

- A least credit of one call, in place of two, cut the median of the overload from 265 to 225 ms, at 99% of capacity.
- On real machines the slowest payments spent 100 ms in line, so we suspected that the span shrinks too far in a stall. We stalled leaders at random, to a third of their speed, at 70% load. Every gentler rule was worse.

| least span; doubled in; queueing; first span; halved in (ms) | p99 amid stalls | p50 in an overload |
| --- | --- | --- |
| **half a late write; 400; 50; 200; 200** | **376** | **225** |
| a whole one; 400; 50; 200; 200 | 406 | 390 |
| a whole one; 150; 50; 200; 200 | 442 | 410 |
| a whole one; 150; 80; 300; 400 | 472 | 480 |
| a whole one; 100; 50; 400; 600 | 424 | 380 |
| no write ever counts as queued | 582 | it collapses |

## Credit that held leaders back

With a zone down on 63 machines, two million requests were told `overloaded` while the leaders' machines were only 1.2 of two cores busy. Their lanes were in turns for about 62% of the time, which was the threshold.
So credit had become a governor: whenever writes took over about 90 ms for any reason, such as a starved follower, it held the leader to 60%.

The simulator could not show that, since its late writes were all due to queues. A turn may now have a fixed cost, as on a starved machine or with hundreds of shards. These are single runs of four seconds.
Cells give the accepted share of the capacity in the last two, and the p50 in ms. Each row adds to those above it, and 3a2053d9 has the switches.

| | one leader's turns take 15 ms more, offered 70% | every leader's take 8 ms more, offered 70% | offered 200% |
| --- | --- | --- | --- |
| Before | 40, 40 | 36, 270 | 99, 190 |
| Busy from 80% | 41, 40 | 40, 224 | 98, 224 |
| A quiet Claim counts as two writes, and a span covers a write unless the leader is busy | 39, 40 | 34, 280 | 99, 190 |
| 200 ms more queueing while few shards are pressed | 68, 264 | 34, 280 | 99, 200 |
| 100 ms of queueing, and 150 more for few | 68, 264 | 70, 284 | 101, 338 |
| **Signatures stop when lines outnumber the shards with time to spare** | **68, 264** | **70, 284** | **100, 266** |

The target of queueing is what counts. A leader whose turn has a fixed cost F does about 1 − 4F/L of its best with writes of L, so a short target loses goodput, and its payments then wait as long in line.
The first column's p50 rose because the payments that need the starved team are now served, and not refused. The price is that a true overload's p50 is 266 ms and not 190.

The second and third rows gained nothing here, and are kept for what the real machines showed. There, a threshold of 88% alone had 1,953 refusals and a p99 of 516 ms with a zone killed, where the run before had 2 million and 4,293.
But a control in a quieter minute did as well, so that shows no gain. Offered 1.1 million a second, they accepted 608,000 with it and 562,000 without, once each.

With all of these changes and many others, a killed zone at 250,000 a second gave 437 refusals and a p99 of 537 ms, in one run. With zones 25 ms apart and all leaders in one, 500,000 a second still gave 691,000 refusals, which we have not traced.

A line now stays long unless most shards are pressed. When one leader of three ran at half speed for 3 s at 60% of the load, that cut refusals from 579 to 72, and raised the p99 of the admitted from 954 to 1,080 ms.
For 5 s, it cut them from 2,217 to 608, and raised it from 1,316 to 1,806.

These lost. With random stalls, runs differ by a tenth, so we trust only the large differences.

- A threshold of 88% let the span grow to its longest whenever a leader paused. With hops of 20 ms and twice the load, it accepted 81%, against 95%.
- A span of at least 0.6 of a late write took the overload's p50 past 300 ms.
- Stopping signatures once a quarter of the shards have lines let one slow team halve everybody's goodput.
- Shorter lines in a general overload changed nothing.

## The options

- **The leader's word alone,** as in TCP's explicit congestion notice: the span shrinks while the leader is saturated. It needs a high threshold, or it holds distant zones at that share. But a lane on a two-core machine is full at about 60%, since the network needs the same cores.
- **Delay alone** needs the time of a write with no queue. A standing queue passes for that time, and a disk that turns slow passes for a queue. So the usual time rises only while few leaders are busy. We did not build it without that.
- **One window for the node** was the prototype. One slow leader of eighteen can hold the whole window, so it needs limits for each shard anyway. With those, "most shards are full" is enough.
- **Credit that a leader counts out** would need a new message, and the leader cannot see the queues before it, in sockets and relays. The bit that backpressure used was already in every reply.

## Wrong guesses

- That a line's room could be counted once a tick. Newcomers then took the room that replies had freed, and those in line waited until they were refused.
- That an equal share of a line was fair. One waiting payment of a modest client halved the line of a large one, so shares are now max-min.
- That a limit costs nothing while it is not reached. A limit turns [quiet Claims](../../crates/core/ledger/src/proposer/offered.rs) off for the payments that need its shard, so one that is under half used is left out.

## What is left

- A payment waits in the line of each full shard in turn, which makes the p99 of an overload. Wide payments wait longest.
- A full cluster loses the gain of quiet Claims, which in the simulator is about a tenth. So it has two stable rates.
- Aborts need no credit, and [can swamp a starved leader](../open-bugs/aborts-swamp-a-starved-leader.md).
- A bottleneck that makes no leader busy, such as a narrow link, still gets 600 ms of work.
- A chain is not shown to make 100,000 links a second, and [on a quiet machine it was slower than deabbc1e's until a fix](hard-cases-on-one-machine.md#the-chain-had-become-slower). We guessed that its client's window holds it back, and 1aad1380 has switches for that. On a starved machine, a window four times as wide made 11,000 links a second against 15,000,
  and raised the p99 of the shard's other payments from 154 to 1,338 ms, in one run each. So we left it alone.
  On a machine with a load average of 120, `bench` made 46,000 to 71,000 links a second in three runs. The leader's lane took about 7 µs a link and was under half busy, and links waited 300 to 550 ms there, as they would for a late parent. Nor have we timed a storm beside a sweep, or very wide payments at the peak.
- A refusal tells the client its reason and a fixed delay, but its cause is only in the metrics.

## In detail

[`Credit`](../../crates/core/flow/src/credit.rs) judges each shard at every tick of 50 ms in which it has replied.

- **Busy** is a mean over 100 ms of the time by the clock that the lane's thread spends in turns.
- **The usual write** is the mean over all shards. It falls freely, and rises by at most 10 ms a tick, and only if under a quarter of the replies come from busy leaders.
  Writes are **late** if their mean exceeds by 100 ms both five quarters of that and what the node's own disk and witnesses would need. A quiet Claim counts for half its time.
- A shard is **pressed** if its leader is busy, and its writes are late or have lately waited for credit. Late writes have **queued**, but while under half of the shards are pressed only if they take 150 ms more.
- **The span** begins at 200 ms for a busy leader, and at 600 ms after three slow periods of 200 ms. It about halves in 200 ms while writes queue, and about doubles in 400 ms otherwise, up to 600 ms. It is at least half of a write that has queued, and 1.1 writes while the leader is not busy.
- **The limit** is the rate of replies times the span, plus its root and 1 for a busy leader, or plus 2 to 32 for a slow shard. It does not fall while writes are quick. A gap in the replies counts as 200 ms at most, since slow disks answer in bursts.
  If the limit is used up by payments that never reach the shard, it grows by half at each tick. It ends a second after it was last used up or needed.
- **Signatures stop** while lines wait for busy leaders at more shards than are not pressed, or at over half.
- **A line** is short once its limit has been used up for 1.2 s longer than it has not, if half of the shards are pressed. Each client may always have four payments in it.
- **A blind copy** is one that only a timer calls for. A shard gets 32 a second, and four more for each reply to a call that was copied. Parked calls do not count. A status query goes to a shard's members after 1 s, and not 200 ms, while its leader is busy and answering.
