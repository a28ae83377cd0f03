# Independent checks of the second version

- **Decision:** Every large change is checked independently in three ways: a hostile reading, a client written from the documents alone, and a long simulator run on fresh seeds.
- **Status:** Stands. Each of the three found faults that the other two missed.
- **Key figure:** Hostile readings found three ways past the fix for twins in twenty minutes. The simulator's random mix found none of them.
- **What lost:** Trusting a few thousand clean seeds. Every author had that, and each longer run still failed.

## The problem

The first version passed 226,000 seeds and all its fault scenarios, and had two double spends. Its tests assumed what its code assumed. So
the fixes, and the new ledger built on them, needed checks that start from somewhere else.

## Hostile readings

Each reader started from what the simulator and the documents take for granted, and reproduced a finding before fixing it.

| area | found | see |
| --- | --- | --- |
| twins, moves, splits, damaged logs | Three ways for a superseded process to vote again. | [twins.md](twins.md) |
| contested coins, the public port | Each change of leader let a full shard grow by another 4,096 coins. | [bounded-turns.md](bounded-turns.md) |
| expiry, the spool, coin tags | A spool could be trimmed to a segment in an unmounted directory. A backlog never drained through a slow link. Clients stayed broken after a clock jump. | cae4c6c, 78d2b96, 53b8d6c |
| the horizon | A checkpoint rolled back over freed history went unnoticed. Archive reads collapsed under overload. | 42dbf4a, e6e7151 |

The readers also judged every fault test that an author had changed. About a dozen had become weaker, for example
because smaller coins or a new answer removed the situation that the test was meant to create. They were tightened again.

## A client written from the documents

It has its own encoder, recorder and checker, in Go. It races double spends, resends eagerly, asks every endpoint after each ack, and at the end tries to spend
every coin again. Against the first version it reports 32 double spends under the twin scenario, and it caught 28 of 28 doctored records.

| commit | runs | accepted | wrong answers | other findings |
| --- | --- | --- | --- | --- |
| 81a6721 | 14 on one machine, 2 on nine with power loss | 395,000 | none | `status` looked healthy just after a disk was replaced, and the restart that it invited stalled 12 shards for 85 s. A node that waited to join did not answer. Both are fixed (f20e8f0). |
| 41a5400 | 16 on one machine, 3 on nine with power loss | 246,000 | none | One of 41,972 payments was missing from an archive on s3s-fs. See below. |
| 2ace68a | 13 on one machine | 70,000 | none | None. |

It did not cover five replicas, clock jumps or full disks. It also found several places where the documents were wrong or silent, which are mended.

**The missing payment.** The segment was written as leadership changed. s3s-fs tests whether a name exists and renames later, without a lock, and we
reproduced two overlapping create-only puts that both succeeded. We did not see both puts in the failed run itself. With the same faults on a store whose put is
atomic, 222 conflicting uploads left no gap. So we blame the store, and [the guarantees](../docs/guarantees.md#known-limits) now state the requirement. What remains our
fault is that no alarm rose: nodes do not reread what they have archived. ([Both have since been mended](archive-evidence.md).)

## Long simulator runs

[bugs.md](bugs.md) has each failing seed and its cause, and [results/simulator.jsonl](../results/simulator.jsonl) the raw figures.

| commit | seeds | violations | lost a majority |
| --- | --- | --- | --- |
| 4b0d03b, the first version | 226,000 | 1 | 400 (0.177%) |
| 4451aa9 | 32,000 | 7 | 6 |
| 78d2b96 | 30,000 | 7 | 8 |
| 41a5400 | 140,000 | 10 | 21 |
| 3962139 | 300,000 | 11, of which 10 were faults of two checks | 58 (0.019%) |
| 0176ce5 | 300,024 | 0 | 68 (0.023%) |
| bd1526e | 300,000 | 1, still open | 59 (0.020%) |

In the open one, seed 9214223, a shard had no leader 10 s after it had a majority again. No answer was wrong. [The cause was found later](urgent-snapshots.md#a-snapshot-that-was-complete-but-could-not-be-installed).
The worst of the others was two leaders in one term, because a rejoining replica did not ask a learner that had since become a voter (263ef0a). Joint consensus had
introduced that hole, and the hostile reading had missed it.

## A wrong guess

We expected the random mix to find twins' bugs once it had twins. It found none of the three, even with a fault aimed at them. They need four or five events in a fixed order, which
scripted attacks can arrange and chance does not.
