# Valid rivals have no winner for over 10 s on slow disks

- **Outcome:** Partly fixed.
- **Test:** `rings_and_resent_payments_are_decided_when_a_node_dies_among_slow_disks_and_witnesses`, which is expected to fail. `rivals_find_a_winner_when_a_node_dies_among_slow_disks` and `copies_of_a_payment_do_not_collide_at_a_new_leader_on_slow_disks` show [one fix](#copies-at-a-new-leader), and `the_first_seeds_of_rings_are_decided_in_time_around_a_death` [another](#favourites-that-gave-up-too-soon). `a_resent_payment_needs_only_the_election_and_two_writes` shows [the latest](#a-copy-takes-over-the-claim).
- **Cost:** While its own node or its witnesses are very slow, a validator begins each payment of several coins with a dry run, which takes two hops. A claim that a copy takes over lasts one write longer.
- **Still open:** If a node dies while a write takes over a second, as with syncs of 700 ms, or of 300 ms on the witnesses too, or if nodes stand still for most of a second at a time, a few valid payments that are contested take over 10 s. In an overloaded cluster, a shorter contest and the refusals before it can add up to as much.

## How it showed

The independent checker saw rivals keep a coin for 11.4 s with syncs of 400 ms. In the simulator, with one node dead, the longest contest of a run had a median of 4.5 s over 24 seeds
at 250 ms, 7.5 s at 400 ms and 28 s at 700 ms. One seed passed 10 s at 400 ms, and all did at 700 ms.

## On a full core

In one run of the checker's schedule `overload` on 66a9a25f, one of 218,000 payments was told `input_held` 12.2 s after it was first let in. The record and the nodes' logs give these times.

| from | for | what happened |
| --- | --- | --- |
| 52.7 s | 3.1 s | It had no rival yet, and was told `no_majority`. Its home's leader stepped down at 53.6 s, just after a killed voter had come back, and was itself elected again 2.4 s later. |
| 55.8 s | 5.9 s | Its client tried every 3 s, and was told `overloaded` twice. |
| 61.7 s | 3.2 s | It and its rival were let in together, and both were told `input_held` at their deadline. The rival's attempt went on, and had won 0.1 s later. |

An ordinary payment then took 1.1 s at the median, so the contest took about as long as three in a row. That is the cause below, but it would not have passed the limit alone: the longest contest that any node reported in that run was 6.7 s.
The simulator's two tests show only the long contests.

## With witnesses

A commit is now two syncs in a row, so slow witnesses make this worse than at 657d967a. These are the outside checker's runs, with the longest time for which rivals kept a coin.

| a sync takes | at 657d967a | with witnesses as slow | with quick witnesses |
| --- | --- | --- | --- |
| 250 ms | under 10 s | 16.3 s | not run |
| 400 ms | 12.0 s | 20.4 s | 10.5 s |

In the simulator, witnesses whose syncs take 240 ms are enough by themselves. The longest contest then had a median of 8.3 s over 14 seeds, and 5 passed 10 s.

## The cause

Rivals learn of each other through the log. A junior one that has been granted some of its coins must log its Releases before the senior one can log its Claims, and each such step costs a
commit. An attempt that runs out of time loses its seniority, and the next begins again. [withdrawn-claims.md](../decisions/withdrawn-claims.md) has the earlier work on this.

## Attempts that failed

Spreading a slow log's uncommitted entries over the time of a commit did not help in the simulator: one or two seeds of 24 still passed 10 s at 400 ms, and all did at 700 ms.

An independent reviewer had rivals reserve their coins in the leaders' memory before they log Claims. That gave 7.8 s at 400 ms in the simulator. Combined with other fixes on real processes it
gave 15 s against 11 s, so it has not been taken.

## Review

An independent reviewer ran the test. It fails for the stated reason, with a contest of 10.3 s.

## Since then

[Favourites](../decisions/favourites.md) nearly cured the cases with syncs of 400 ms and marks of 480 ms. A contest still needs five writes in a row if two first attempts collide: a Claim, an Abort, a Release, a Claim and the Commit.

[Cautious attempts](../decisions/cautious-attempts.md) avoid most collisions, and the test in which a write takes up to 1.8 s passes on all its 200 seeds. First attempts still collide until a validator has seen one slow write.
With syncs of 400 ms and a death, 9 of 154 rings and 178 of 2,535 resent payments took over 10 s, and the longest 16.9.

After the fixes of format 26, seed 79 with syncs of 400 ms had a contest of 10.4 s, and was for a while marked as expected to fail. A second reader (a model) found no change that would lengthen a contest.

| code | seeds | longest contest: median; p90; most, s | over 10 s |
| --- | --- | --- | --- |
| 9b92fcfe | 5,000 | 5.3; 5.9; 9.7 | 0 |
| 78803504 | 5,000 | 5.3; 5.8; 10.4 | 1 |

## Copies at a new leader

We traced seed 79. One rival had won at once. It then lost 8 s to its own copies, for four reasons.

1. A new leader took its log for a quick one until a write had been slow. But all that has waited for the election arrives before that. Such attempts had no favourite and no extra time, so their Claims were logged and then given up.
   A replica now knows how slow its node and its witnesses are before it leads.
2. Caution ended by itself. A validator does not count parked writes as slow, and every cautious Claim is parked for a moment. It now also goes by its node's slowness.
3. A cautious copy that met its own payment's claim went on as a first attempt, and drew a new ticket every 200 ms. It now waits in its dry run, also for a Claim that is only queued.
4. A resent Claim was logged behind its own Release, and took the coin again for a dead ticket. It is now refused.

These are `rings.rs` with syncs of 400 ms everywhere and a death, over 8 seeds: about 6,800 lone payments and 430 rings.

| | late lone payments | late rings | longest, s |
| --- | --- | --- | --- |
| before | 395 | 20 | 25.5 |
| **all four** | 0 | 0 | 9.7 |
| without 1 | 98 | 11 | 15.1 |
| without 2 | 150 | 10 | 18.3 |
| without 3 | 11 | 4 | 12.5 |
| without 4 | 0 | 0 | 9.7 |
| and seniority goes by the payment's ID, so that it outlasts an attempt | 0 | 0 | 9.7 |
| and an attempt outlasts an election | 38 | 3 | 13.3 |
| the same, and a holder has 5 s | 7 | 2 | 12.8 |

The last three were not kept. Seniority by ID raised the rings' 90th percentile from 5.3 to 6.9 s. All rows but the first two also had a dry run refuse a ticket below the next floor, which made no difference and was not kept either.

Over 1,000 seeds of the test that had failed, the longest contest has a median of 5.3 s, a p90 of 5.6 and a most of 8.7.

Over 100 seeds of the rings, 29 of 84,615 lone payments are still late, by up to 0.1 s, and 19 of 5,453 rings, by up to 1.5 s. With syncs of 300 ms, a run of 16 seeds found one of 10.3 s.
A payment whose validator dies with a leader needs the election and four writes: an Abort, a Release, a Claim and the Commit. At 400 ms those alone are 9.2 s. Only a copy that took over the dead attempt's ticket could need fewer, and that changes the protocol.

### On real processes

The fix at first made nodes report contests of 24 s in `slow-250`. By our reading, the cautious copies of a resent orphan now waited for each other, and each wait counted. Those waits no longer do, unless the coin is contested:
see `cautious_copies_of_a_lone_payment_are_not_reported_as_a_contest`. Each cell is one run of the outside checker, with the longest refusal of a valid spend, contest and claim, in seconds.

| | `slow-250` | `slow-400` |
| --- | --- | --- |
| 5606fa68 | 7.3, 7.9, 5.1 | not run |
| the fix, on crowded cores | 6.7, 23.9, 4.9 | 10.5, 26.3, 6.8 |
| and that count mended | 6.8, 7.8, 4.9 | 10.4, 11.6, 6.9 |

So `slow-250` keeps every promise, as it did before, and **`slow-400` still breaks P10.**

## Favourites that gave up too soon

We traced the five of 48 seeds in which a ring was late, and all had one cause. A favourite waited for a coin, in four of them because the election had stranded its holder. Its Claim was at last queued behind the holder's Release.
But its 6 s ran out before that entry was applied, in three seeds by 60 ms or less. So it was aborted with all its coins in hand, and the ring paid for an Abort, a Release and another Claim.

Such an attempt now has `TIME_FOR_LAST_WRITE`, 2 s more, for as long as all its shards answer. Its Claims may wait for a rival no longer than before, and the shards resolve its claims as early as before. No rule of safety has changed.

These are `rings.rs` with syncs of 400 ms and a death. A ring counts as one payment.

| seeds | code | late seeds | seeds over 10.2 s | late payments | longest, s |
| --- | --- | --- | --- | --- | --- |
| 48 | 0c7db5f5 | 6 | 5 | 17 of 43,260 | 12.5 |
| 48 | with the fix | 1 | 0 | 11 of 43,276 | 10.1 |
| 200 | 0c7db5f5 | 33 | 20 | 130 of 179,964 | 32.3 |
| 200 | with the fix | 13 | 4 | 107 of 180,089 | 15.2 |

The fix has not run on real processes. Three causes are left.

- **The election and four writes.** Nine seeds are late by at most 0.14 s. In the one that we traced, the election took 4.2 s, and an Abort, a Release, a Claim and the Commit took the rest. Such lone payments are late together, so they are most of the count.
- **A floor that rises between a dry run and its Commit,** in seeds 98, 129 and 137. The simulator's clocks differ by many minutes, so one validator's Abort raises the floor above all the tickets of another. That one learns of it only when it has logged its Claims.
  A dry run could tell it of the next floor. Seeds 98 and 129 were not late before the fix, which changed their course.
- **A junior's Claim that is logged in vain,** in seed 141. One of its Claims was refused while the other was in a log, and the senior waited for the Abort and the Release.

## A copy takes over the claim

After a death, the slowest payment of nearly every seed needed the election and four writes, which left 0.7 s to spare. A copy may now join its payment's abandoned claim, and needs only its Claim and its Commit.
The old ticket is aborted and released meanwhile, as before. Joining has always been safe, and the model allows it at any time. It was forbidden on slow logs because [chains of copies](../decisions/syncs-after-a-death.md) kept claims alive, so only one copy may do it.

Each row adds to those above it. Cells give the longest time in a seed, as the median and the most, in seconds. af4e6f89 has the switches.

| | seeds | lone payments | rings |
| --- | --- | --- | --- |
| Before, with a dry run told of the next floor | 48 | 9.3, 10.1 | 9.2, 9.8 |
| A lone copy joins, and has 0.7 s | 32 | 12.0, 14.8 | 9.3, 12.0 |
| It has 1.5 s | 48 | 8.5, 12.2 | 9.3, 16.1 |
| It may join behind a queued Release | 48 | 7.0, 11.5 | 9.3, 15.6 |
| Followers leave the second of two tickets alone | 48 | 6.9, 7.9 | 9.3, 15.6 |
| Any copy may join, though rivals wait | 48 | 6.8, 12.0 | 6.7, 8.8 |
| A dry run waits for a favourite of its own payment | 200 | 6.7, 11.0 | 7.0, 12.1 |
| **Followers give any newest ticket 1.5 s** | 200 | **6.7, 7.4** | **7.0, 12.1** |

So every half of the rule was worse than none of it. A copy that joined on one coin and waited on another was aborted for its wait, and so was one that a follower took for as old as its claim.

Beside witnesses that sync in 1,250 ms, the third write made a claim outlast 10 s. So no copy takes over where three writes may not fit into that limit.

Two seeds of 200 are still late, against 13, each by one ring. We have not traced them. Having every dry run wait for another payment's favourite made five late, and was not kept. None of this has run on real processes.

We also considered logging Aborts behind a new leader's first entry, before it serves. That would save a write in every case, but it changes what a leader may do before its seals, so we did not build it.
