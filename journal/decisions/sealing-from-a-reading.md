# A new leader seals from what it read as a candidate

Subject: Witnesses

- **Decision:** A candidate reads its witnesses while it collects votes. If a quorum has one number, and those marks count, its first mark is its first seal.
- **Status:** It stands.
- **Key figure:** Two round trips to the witnesses before a leader sends entries, where there were four.
- **What lost:** More patience with a silent leader, which only moved the slow runs elsewhere.

## The problem

The old tests of elections, run with witnesses, took 9.1 to 13.1 s among voters that get a turn every 0.8 s. Their limit is 10 s. A new leader offered count 1 to learn the number, offered that number, and sealed twice. Each step cost it a turn.

## Why it is safe

A witness that has number N ignores an offer under N, so the second step was only a read. Nothing in the rules depends on when a reply was made: a witness takes one mark for each number, and a late read at worst has the seal refused.
The leader judges the marks by its own log and term, with the code that judges replies, and the rule for known starts applies as before. So every run is one that [the model](witness-model.md) of leaders with any logs already has, with a delayed reply. We added no step to the model.

## What it gains by itself

| | before | after |
| --- | --- | --- |
| `rivals-amid-handovers`, seeds over the limit | 4 of 100 | 6 of 100 |
| `rivals`, which has no elections | 21 of 100 | 24 of 100 |
| Elections among starved voters | 9.1 to 11.6 s | 7.5 to 10.0 s |
| The same on disks that sync in 2 s | 10.0 to 13.1 s | 8.3 to 11.6 s |
| The longest claim after a death, if every node stands still for up to 0.8 s | median 7.2 s; 1 of 96 seeds over 10 s | 7.0 s; 0 of 96 |

We had expected the first row to improve, since its entry blamed the four round trips. It did not.

Our first version gained nothing among starved nodes, since a tick between the win and the first mark threw the reading away. We saw that only because the times of the elections had not changed by a millisecond.
The last row's "before", and the trial below, are of that version. Without witnesses that row had 7.5 s, and 4 of 400.

## Patience, which lost

In the seed that passed 10 s, a live leader stood still for 0.8 s, and was deposed. So a follower withheld its vote for as long as the longest silence that it had lately seen end, up to 1.5 election timeouts.
That is the commit "Keep a starved leader that is no quieter than it has lately been". But a slow follower takes its own stalls for such silences.

| claims over 10 s | without | with |
| --- | --- | --- |
| Every node stands still for up to 0.8 s | 1 of 300 | 0 of 96 |
| One follower does for up to 1.5 s | 1 of 144 | 3 of 144 |

With no cap, the first row was 0 of 300, and the median of the second rose from 6.2 to 7.0 s. Both tails belong to [an open bug](../open-bugs/claims-on-slow-machines.md).
