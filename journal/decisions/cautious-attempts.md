# On a very slow log, the dry run comes first

Subject: Claims and rivals

- **Decision:** For 5 s after a write has taken over 400 ms, or its own node has been that slow, a validator with time to spare begins each payment of several coins with a dry run.
- **Status:** In use. [A death among such disks](../open-bugs/rivals-on-slow-disks.md) can still break the limit of 10 s.
- **Key figure:** With syncs of 250 ms, the outside checker's rings took 2.8 s at the median, where they took 7.4.
- **What lost:** Letting a dry run outlast its deadline, passing one once the holder's Release is queued, and a longer jump past the floor.

## The problem

In the checker's `slow-250`, payments waited for two things. The limit on open calls had collapsed, which [lines](lines.md) mend. And first attempts collide in the logs, before any [favourite](favourites.md) exists.
A traced ring spent 4 of its 6.2 s on those Claims, their Aborts and their Releases.

## Options

8b1624e9 has the switches. These are three seeds of `rings.rs`, whose clients resend twice a second, and 12 or 16 of `slow_machines.rs`. Late means over 10 s.

| | 250 ms: median ring, s | with a death: late rings of about 160; late lone payments of 2,500 | 400 ms: late rings | 700 ms: longest claim, s |
| --- | --- | --- | --- | --- |
| before | 6.2 | 5; 1 | 117 | |
| a dry run outlasts its deadline | 6.3 | 22; 5 | 140 | |
| tickets jump 10 s past a floor | 6.3 | 6; 0 | 101 | 9.1 |
| the dry run comes first | 2.2 | 0; 41 | 82 | |
| the same, also after writes that were sent twice, with that jump | 2.3 | 0; 26 | 20 | 13.1 |
| and it waits for a copy's claim | 2.2 | 0; 8 | 13 | 13.0 |
| **and one that waited is repeated, and an attempt ends at its deadline if a shard is silent;** no jump | 2.3 | 0; 0 | 14 | 8.3 |

Our version of passing a dry run behind a queued Release never finished a run, and we did not find out why.

We had not expected a payment's copies to fight each other. A dry run's early parts went stale while one part waited, so a copy claimed some coins and lost them while it waited for the rest.
A cautious copy also got a plain first attempt aborted, which failed a test with 13.4 s. Such a copy then went on as a first attempt, and the longest took 4.7 s. It [now waits](../open-bugs/rivals-on-slow-disks.md#copies-at-a-new-leader).

A dry run waits for every parent, so an attempt drops its caution when a parent is missing. It also adds work, so a validator makes none after it has started 2,000 tasks a second or missed two ticks. We did not measure those two guards.
No rule of safety changes: the attempt starts in the state that it would reach after meeting a rival.

## The outside checker

Each is one run on a shared machine. The figures are the longest refusal of a valid spend, contest and claim, in seconds. The limit for each is 10.

| | `slow-250` | `slow-400` | `starved` |
| --- | --- | --- | --- |
| efbd08f3 | 24.9, 38.6, 21.1 | | |
| lines | 10.6, 17.1, 8.1 | | 20.3, 23.0, 13.0 |
| and this, with no guard for missed ticks | 10.2, 12.4, 6.9 | 11.9, 19.8, 11.7 | 24.4, 27.1, 27.1 |
| with that guard, and the quicker marks and elections of a017629f | 10.9, 10.4, 6.4 | 11.5, 19.8, 10.8 | 30.2, 25.7, 25.7 |

**All three still fail, and `starved` was worse in the later runs.** Other programs took over half of its cores in each, so we cannot say whether a change caused that.
