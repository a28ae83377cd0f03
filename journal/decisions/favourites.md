# On a slow log, rivals meet in the leader's memory

Subject: Claims and rivals

- **Decision:** The most senior attempt that has asked for a coin is its favourite, and all others give way at once. Smaller changes shorten elections and claims on slow machines.
- **Status:** In use.
- **Key figure:** With syncs of 400 ms and a dead node, a contest passed 10 s in none of 200 simulated runs. It had in 10 of 32.
- **What lost:** Seniority by a payment's ID, overlapping an election's syncs, and taking a rival's pre-vote for a grant.

## The problem

About one change in four to the core failed some test of the simulator, by giving its seeds other courses. The ignored tests called `margins` now print the distributions. They showed that late claims came with very long contests.
Rivals learned of each other only when a Claim was applied, so each meeting cost a Claim, an Abort and a Release. Each Release then woke all rivals at once, and they collided again.

## Before and after

Each figure is the longest of a run, as median / most, in seconds. Before is 32 seeds of 8dd51726, and after is 200 seeds of these changes before they met the new payment path.

| every node, after one has died | claims before | after | contests before | after |
| --- | --- | --- | --- | --- |
| stands still for up to 0.8 s | 7.0 / 8.9 (13.8 in [400 seeds](../open-bugs/claims-on-slow-machines.md)) | 6.6 / 8.9 | 10.6 / over 30 | 9.6 / 21.6 |
| syncs in 400 ms | 5.9 / 6.4 | 5.0 / 6.0 | 8.5 / 17.3 | 6.6 / 9.7 |
| syncs in 700 ms | 8.8 / 10.7 | 7.8 / 11.2 | 24.8 / over 30 | 12.5 / 24.5 |

## Each change by itself

a3feb046 has a switch for each. Every row below leaves one out, and gives median / 90th percentile over 16 seeds, so differences under half a second are noise.

| left out | claims, stalls | claims, 700 ms | contests, 700 ms | kept |
| --- | --- | --- | --- | --- |
| nothing | 6.5 / 6.7 | 7.6 / 8.0 | 10.4 / 12.1 | |
| The favourite | 6.8 / 7.5 | 7.6 / 8.4 | 29.8 / over 30 | yes |
| A full window of entries slows proposals, and does not stop them | 6.5 / 6.7 | 8.7 / 9.8 | 15.2 / 20.6 | yes |
| A favourite waits a tick for a more senior one | 6.8 / 7.7 | 7.8 / 8.9 | 12.1 / 17.0 | yes |
| A holder that does not renew is resolved at once for a favourite | 6.5 / 7.5 | 7.4 / 8.0 | 12.7 / 15.3 | yes |
| An attempt that runs out of time always resolves its claims | 6.8 / 7.6 | 7.7 / 8.0 | 10.6 / 12.4 | yes |
| A new leader resolves unseen claims after 0.5 s, and not 1 s | 6.6 / 7.2 | 8.2 / 8.6 | 10.7 / 11.7 | yes |
| A first attempt gives way to a queued Claim | 6.6 / 7.0 | 7.6 / 8.2 | 11.5 / 13.4 | no |
| A refused Offer aborts at once | 7.0 / 7.8 | 7.7 / 8.0 | 11.8 / 12.1 | no: a storm would log an Abort for each loser |
| A dry run waits only for a favourite | 6.4 / 7.0 | 7.4 / 7.9 | 11.4 / 12.6 | no |
| Contested Claims pass a standing queue | 6.5 / 6.8 | 7.6 / 8.0 | 11.3 / 12.0 | no |
| A rival's pre-vote counts as a grant | 6.6 / 6.8 | 7.8 / 8.1 | 10.9 / 14.4 | no: with one-way links an election took 16.6 s |

Sending requests for votes before the candidate's own sync made claims at 700 ms worse: 10.8 s at the median of 8 seeds, against 8.3. Seniority by ID, and twice the time for a holder, made no clear difference.

Two more changes matter only with very slow witnesses. A stalled leader takes Aborts, and a witness is silent only after 600 ms more than it has lately needed. With the others, they took claims beside marks of 2.5 s from over 30 s to 17.5. We did not part them, and that trial also let Commits through.

## The tails that were left

With the new payment path, 160 seeds gave a longest claim of 9.3 s at 700 ms. A favourite joined an old claim of its own payment, which was overdue by the time of the grant, and was aborted with it.
Giving it time all the same was worse, at 11.2 s. It now waits for a claim that is 1.5 s old to end, which gave 8.5 s.

The longest contest at 400 ms stays at 9.4 s. That seed has an election of 4.6 s and then the five writes of a collision, so this test has little margin.

## A hole that a shorter timeout showed

A follower now misses a steady leader after 450 ms. That made `a_holder_in_reach_makes_up_for_a_reverted_witness` fail with two histories, a fault beyond the model. A restarted replica stopped asking its partners once it had any leader, even one that never sealed, and so forgot their logs.
It now asks until it has caught up.

## In detail: when several payments want one coin

Payments that hold some coins and wait for others could deadlock. Tollgate prevents that with a variant of **wait-die**. In the
textbook rule, an older transaction waits for a younger holder, and a younger one aborts at once and retries with its old timestamp.
Here too, only the older, or **senior**, payment may wait while it keeps its other claims. There are three differences.

- **The junior payment waits with empty hands.** It aborts its ticket and releases its claims at once, and then waits for up to 200 ms in its dry run (see below),
  by which time the holder is usually accepted. Of two first attempts, the one with the lower ID keeps its claims for 200 ms, so that only one gives way.
  Any further first attempts keep theirs for that long too, so that a storm of losers logs no Aborts.
- **Age counts from the first conflict.** A payment's seniority is the ticket under which its submission first met a rival. It lasts
  for one submission, so among valid rivals somebody wins, but no particular one is sure to.
- **Age is not enough to get a contested coin.** Wait-die assumes that every transaction finishes once it has its locks. But anybody
  can send a payment that is *doomed*, because another of its inputs is spent or never appears. A queue of those could keep a coin
  from its owner for ever. So a payment must first show that it can succeed.

That last rule works as follows.

1. A first attempt claims its inputs without any check, so an ordinary payment pays nothing for the rule.
2. Once a payment has met a rival, each attempt begins with a **dry run**. The leaders screen its Claims and its Commit, and log
   nothing. A payment with a spent, misstated or missing input waits or ends there, holding no coin. A dry run waits until a parent is applied, since one that is
   only queued may yet be refused. It also waits for a queued Commit that would spend its coin.
3. A coin is **contested** for 10 to 20 s after one payment finds it held by another, or a dry run names it. A contested coin is
   granted only to an attempt that has passed a dry run.
4. A new ticket cannot join a claim that a rival waits for, or that is being resolved. So resending cannot prolong a claim.
   On a contested coin it must also be at least as senior as the holder, so copies of one payment cannot fill the log.
5. A released coin goes to the most senior attempt that waits for it. The others all repeat their dry runs, since they may have lost
   another input meanwhile.
6. Junior copies of a payment never hold up a senior one, and a Commit never waits for its own payment's Claims.
7. A dry run also reports whether the shard's log is slow. If one is, the attempt is given time to finish, or each would waste its turn. Its
   claims are resolved only after 3 s, counted from its own grant, as long as its validator **renews** them every 100 ms. After 700 ms without a renewal, the
   validator is taken for dead. That time also ends with its ticket, and a ticket that joins a claim which is already 3 s old gets none. At its deadline the client is told to retry, but the attempt goes on for up
   to 3 s more, and [2 s beyond that](../open-bugs/rivals-on-slow-disks.md#favourites-that-gave-up-too-soon) while its shards answer. In return, a shard whose log has hung for 1.5 s refuses dry runs.
8. On a slow log, an attempt that gives way also **withdraws** its Claims that are still waiting, since each would hold a coin for two writes. Its dry run then waits for
   up to 2 s, and not 200 ms.
9. On a slow log, the most senior attempt that has asked for a coin is its **favourite**, for as long as it renews. The others give way to it at once and stay in their dry runs,
   and a holder that does not renew is resolved at once. So rivals meet in the leader's memory, and not in its log.
10. On a slow log, one copy may [take over](../open-bugs/rivals-on-slow-disks.md#a-copy-takes-over-the-claim) its payment's claim, if that is 700 ms old and has one ticket, which has not been renewed for as long. On an overdue claim it has 1.5 s.
   A later copy's dry run waits while the coin's favourite is of its own payment.

So a valid spend waits for at most one doomed holder, whose claim is resolved after 700 ms. A Commit whose inputs are all free at
home needs no dry run, since it takes coins only to spend them. This state is kept in the leader's memory. Losing it costs time, and
cannot cause a wrong answer.
