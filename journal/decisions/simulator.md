# The simulator

Subject: Testing

- **Decision:** One thread runs the real code of a whole cluster on simulated time, networks and disks, and checks each answer against the
  true state.
- **Status:** In use. Its own assumptions hid two double spends: see [twins.md](twins.md) and [damaged-logs.md](damaged-logs.md).
- **Key figure:** A seed costs about 0.2 s of CPU, and each of the first nine planted bugs was caught within twelve seeds.
- **What lost:** Searching for a linearization, and relying on random faults alone. We built no rival design.

## The problem

Our first draft of the replication had five bugs that each took a scripted `raft` group to show (see
[rejoining.md](rejoining.md)). Nobody can script them all, and real processes try a few dozen faults a minute and
never the same way twice. We wanted the shipping code under millions of faults, each run repeatable.

## What we built, and why

One thread runs the real `Lane`s of a whole cluster from a queue of events. The lanes have no I/O of their own, so
it took no framework: a heap, one random generator, and a disk that keeps the `Disk` contract and nothing more. We
built no rival design. The choices that mattered:

- **Check against the true state, and do not search for an order.** A linearizability checker searches for an order that explains the
  answers. Here the order is known: a payment enters the `LedgerChecker` when any replica first writes its history row.
  Every answer is checked against that as it is given, so a failure stops at the event that shows it. It is
  also stricter, since it needs no second client to notice.
- **Watch the disks.** The `RaftChecker` sees every synced entry, and fails a replica that applies one before a
  majority has it. `ack-before-sync` is caught so without any crash.
- **End by spending.** Every coin that ever existed is spent again, because answers alone miss a coin that came back.
- **Tiny sizes, real timeouts.** Three hundred payments then cause checkpoints, snapshots, splits and full queues.
- **Each seed leaves out some faults** and repeats others, so that runs differ in kind and not only in timing.
- **Aim at rare steps.** A fault can be armed to strike the next node that takes some step. Its chance is 1/(4n) for a step that has
  been taken n times, so rare steps are hit most. Every disk job, kind of request and `reached` mark is a step,
  so a new mark is a new target and there is no list to keep.

## What it covers, and what it does not

Disks are rolled back or lost only while every group keeps a majority that remembers. The operator vouches
[by the runbook](doubts.md#an-honest-operator-in-the-simulator). A voter that is dropped as dead just as another loses its disk can still leave a group
without a majority. Such a run is checked for safety but not for progress, and is counted.

It leaves out signatures, admission, the API, TLS, the mesh's pacing and the real storage. Relays follow the mesh's
`Grid`, but the simulator does their forwarding itself.

## Can it fail?

`crates/testing/sim/plant-bugs.sh` began with nine bugs, planted in turn. At ab3f19c each was caught within the first twelve seeds:

| bug | seed | how |
| --- | --- | --- |
| `timer` | 0 | a coin spent twice |
| `no-tickets` | 0 | an accepted payment's input was not held |
| `trust-busy` | 5 | a coin spent twice |
| `no-floor` | 9 | a spent coin reported unspent |
| `recreate` | 0 | a coin spent twice |
| `ack-before-sync` | 2 | an entry applied before a majority had synced it |
| `read-without-quorum` | 11 | an existing coin reported not found |
| `history-ahead` | 0 | a rejection without a cause |
| `skip-rejoin` | 5 | an existing coin reported not found |

Those bugs are coarse. So in a scratch copy we also took out single rules, and counted the seeds until a failure.
Chance alone was poor at the worst rollback, which led to `rollback_fault.rs`: first for whole nodes (b82536b), then for one
group's traffic and around splits and moves (0ac5be3).

| rule taken out | first failing seed, b82536b | 4b7aa6a |
| --- | --- | --- |
| forget what an earlier start acknowledged | 2 | 1 |
| drop messages of another start | 6 | 15 |
| the fence | 25 | 8 |
| take the highest term | 77 | 94 |
| ask the voters that answers name | 17 (a stall) | 2 (a stall) |
| wait for every voter, not a majority | not run | 9 |
| an uninitialized replica rejoins unless it is new | 567 | 103 |
| the new shard of a replayed split rejoins | none in 1,500 | 489 |
| abort records go with a split | not run | 55 |
| cast no vote in the highest term | none in 1,500 | not run to the end |
| ask a learner whose promotion is pending | none in 1,500 | none in 1,000 |
| never use a read's context twice | not run | none in 1,000 |

A clean run of that size says nothing about the last three rules. Working out by hand why each is needed showed why chance
misses them, and gave a script for each (`src/attacks`, 56d3ff5). They are planted bugs now, with a fourth for the query to non-members
in [rejoining.md](rejoining.md), which makes thirteen.

| bug | attack | what it takes | caught in 100 seeds |
| --- | --- | --- | --- |
| `vote-twice` | `second-vote` | five voters, two candidates in one term, and one request held up through a whole rollback | 100: two leaders in a term |
| `skip-promoted` | `hidden-promotion` | a group of two, cut in the instant between proposing a promotion and committing it | 99: an acked payment not found |
| `reuse-read` | `replayed-read` | a deposed leader with a slow clock, and copies of replies from before | 100: an acked payment not found |
| `no-outside-query` | `revival` | every member moved away and then rolled back | 100: a payment not found, or two leaders |

With three voters we could find no way to use the first, and with three that become four none for the second. Our first
`replayed-read` caught nothing: it replayed the new candidates' requests too, which deposed the leader in time.

## The exhaustive check

`crates/testing/sim/tests/claims` gives the real `ShardState` and `Attempt` to stateright: five cases of two or three attempts,
376,541 states in all, with no violation. With `no-tickets`, `trust-busy`, `no-floor` or `recreate` planted, it
fails. At first it missed `recreate`: we kept a shard as a *set* of checkpoint pieces, which merged the two copies
of a coin. We found that only because we planted the bug.

## Wrong guesses

- We expected the first run to be full of wrong answers. It gave none, and when we wrote this none had come without a planted
  bug. Every find has been a stall ([bugs.md](../fixed-bugs/before-f27bd9e.md)), so the checks on progress found more than those on safety.
- Our first checks on progress demanded more than is promised, in five ways: full repair with no operator after a
  third of the nodes died; an end to claims that a late message had only just made; one particular reason for an
  orphan's `retry`; progress after a majority was lost for good; and progress that needed vouching for an old disk.

## Speed

A seed is about 27 simulated seconds, 300 accepted payments and 25 faults. It took 0.16 s of CPU on a busy machine
(3,000 seeds, just after b9829c1), and up to 0.29 s on a very busy one. About 30% of a profile was the ledger walking
65,536 slots that are nearly all empty at this size.

`tollgate-sim --seeds 0..20000 --threads 12` at ed249cf took 9.5 minutes and 0.22 s of CPU a seed, with the machine's
load above 100. It accepted 5.9 million payments through 493,000 faults. One seed stalled, 59 were excused from
progress, and in 2,326 the first split or move came only after the faults had ended.

With witnesses a seed had grown to 140,000 events, and 100,000 seeds to 18 hours of CPU. We guessed at hashing and at zeroing large tables, and the profile showed
neither. A third of the time went into the checkers, which each asked a lane for its replicas' statuses after every poll.

These are two runs of `--seeds 100..200`, with all four builds side by side on a busy machine. All had the same fingerprint.

| build | CPU a seed, s | gain by itself |
| --- | --- | --- |
| 3f0624d5 | 0.71, 0.64 | |
| The statuses are taken once, and test no quorum unless the replica is unfit (ad78144d) | 0.50, 0.42 | 32% |
| The hash of the last applied entry is kept out of the large map (2dce7aef) | 0.49, 0.41 | 3% |
| `scripts/many-seeds`: the profile `dist` with profile-guided optimisation, which we did not time apart | 0.35, 0.32 | 25% |

The script's two builds take 20 minutes of CPU, so CI does without it. What remains is flat: the core takes about half, the simulator's own code a sixth, and the allocator a tenth, mostly in cache misses.
