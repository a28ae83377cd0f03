# Valid rivals have no winner for over 10 s on slow disks

- **Outcome:** Partly fixed.
- **Test:** `rings_and_resent_payments_are_decided_when_a_node_dies_among_slow_disks_and_witnesses`, which is expected to fail. So is seed 79 of `rivals_find_a_winner_when_a_node_dies_among_slow_disks`.
- **Cost:** None.
- **Still open:** If a node dies while a write takes about a second, as with syncs of 700 ms, or of 250 ms on the witnesses too, or if nodes stand still for most of a second at a time, valid payments that want the same coins can keep each other from finishing for over 10 s. In an overloaded cluster, a shorter contest and the refusals before it can add up to as much.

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

After the fixes of format 26, seed 79 with syncs of 400 ms has a contest of 10.4 s. We have neither traced nor fixed it, so that test is weaker than it was. A second reader (a model) found no change that would lengthen a contest.

| code | seeds | longest contest: median; p90; most, s | over 10 s |
| --- | --- | --- | --- |
| 9b92fcfe | 5,000 | 5.3; 5.9; 9.7 | 0 |
| 78803504 | 5,000 | 5.3; 5.8; 10.4 | 1 |
