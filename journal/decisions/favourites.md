# On a slow log, rivals meet in the leader's memory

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
