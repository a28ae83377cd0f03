# Checking annexes from outside

Subject: Testing

- **Decision:** A model that wrote none of the code ran [the outside checker](independent-checks.md) against [annexes](annexes.md), and reread the tests that changed after ea862ac3. All verdicts here are model-labelled.
- **Status:** One pass, at bb62e925 and e707171a. It covers no later fix.
- **Key figure:** 30 runs judged 18.8 million requests and 1.8 million accepted payments against [P1 to P15](checking-every-promise.md#the-promises). None had a wrong answer. **One restore lost acks, and no rebuild onto new nodes ended.**

## The two faults, at e707171a

**A rebuilt shard got no second replica.** After `node rebuild`, new nodes joined under new names. The lost ones still counted as an outage, in which the planner gave a short group no replica (5339f17b).
Every shard answered `no_majority` until the run ended, in three schedules of three. On the smallest of them, deabbc1e went on 5 s after the command. A short group now gets its replica in an outage too, and that schedule then kept every promise.

**Two disks of three did not save every ack.** The leader's disk was lost while an annex was in use, and the other two were salvaged. All 8 acks of that time were `maybe_lost` after the restore, since salvage read no annex. [It does now.](#how-salvage-now-reads-an-annex)
The plan did say that payments were missing. It took a link of 16 Mbit/s: in two tries on quicker ones, the log had caught up first.

## How salvage now reads an annex

Salvage stores a disk's annexes in `tails/`, unless that disk has the whole shard. If a log lacks a last mark, salvage walks back from the mark through all annexes, by each entry's hash, until it meets the log. It then applies those entries.
So the marks still decide alone what was committed, and an annex of a history that lost is never on the way. Entries become payments only on a shard's state, so a disk that came before the annex must be salvaged again. `salvage` and `plan` both say so.

The test in `disasters/disks.rs` moves a stopped node's logs into annexes, so that it races no copy. On the schedule that found the fault, with a real annex, all 8 acks came back once the first disk was salvaged again. Without that step all 8 were `maybe_lost`, and both commands asked for it. Each is one run.

Without witnesses an annex was still not used, until [a later fix](../fixed-bugs/annex-needs-witnesses.md).

## The runs

The machine was starved throughout, so a broken time limit says little.

Nineteen new schedules keep a node away for over 30 s, bring it back over links of 0.9 MB/s, and kill its partner. Eighteen used annexes, and the other was still in format 26.
About 5 s later the leader or that replica is killed, loses power, or returns on an old or empty disk. Some add splits, new nodes, old witnesses, or an upgrade from deabbc1e.

| schedules | verdict |
| --- | --- |
| 7 of the new ones | Kept every promise. The one with old witnesses was allowed to refuse. |
| 11 of them | Refused valid spends for over 10 s, mostly as `overloaded`. Two also refused read-backs, and in one a claim lasted over 13 s. |
| The last one, `rebuild`, and a small copy of that | The stall above. |
| `snapshot`, `moves`, `slow-250`, `old-all` | As at deabbc1e, with no promise broken. `snapshot` used annexes, and its longest stop was 1.2 s. |
| `day-power-store`, `w-all-restart`, `w-spare` | Stopped for 48, 26 and 22 s, about as at deabbc1e. |
| `slow-400` | Broke P10, as at deabbc1e. Its first run also broke P3b by a fraction of a second, and refused 20 statuses. A second, beside deabbc1e, broke only P10, and less often than that did. |

A script also started every node and witness from a backup, beside the present archive. Every answer was a refusal.

## The changed tests

Two were less strict. The first has its old schedule back, in which it allows one page, and the model counts a learner's drop again.

- `a_start_writes_no_page_that_is_archived` waits for one more entry, so it allows [the last upload's pages](../fixed-bugs/replay-spills-archived-pages.md).
- The directory's model charges a learner no memory, and does not count its drop. The tests that use it cannot see a node that a half-loaded snapshot fills.

Two follow a change of the product: `a_charter_is_checked` allows a freeze authority, and no shard splits while a zone is lost.
The tests of old copies and of a follower's gap now wait for their starting state, and assert what they did. The rest keep their limits, or ask for more.

### A second reading

Another model, which wrote neither change, compared both with c4d8812d.

| test | verdict |
| --- | --- |
| `a_start_writes_no_page_that_is_archived` | Stricter in what it enforces. At c4d8812d it was expected to fail, so any number of pages passed. The same schedule now allows one, and none after one more entry. The aim of none at all is given up, since a replica must not act on a trim that may not be committed. |
| The directory's model | The count of drops was back, but a learner still had no memory. It is now charged what it has copied, as a real one is. c4d8812d charged it the whole shard at once. Every test passes unchanged. |

It also read the two fixes. Salvage by marks now has [a random test](../fixed-bugs/annex-needs-witnesses.md#what-the-random-test-found), which found no fault in it, and the reading found one.
The repair of a short group is sound, and nothing undoes its move in an outage. But lost nodes that are neither replaced at their addresses nor removed still count as an outage, in which no shard is split or rebalanced.

## What was not covered

- Most laggards needed a long log and no snapshot. The schedules go by the clock, and nothing checked that an annex was still in use at the second fault.
- A full annex, a damaged one, five replicas, twins, and `big-snapshot`.
- The scan after a cold start never had a loss to find, since the archive's marks stopped the shards first. It was only read.
- Freezes, the index, the SDKs, and restores or audits that workers share.
