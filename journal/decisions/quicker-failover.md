# A steady leader is missed sooner, and a slightly slow one stays longer

Subject: Replication, splits and moves

- **Decision:** A follower stands after 450 ms if its leader has been steady. A call that is sent to a new leader may be repeated early, like a first one. A small difference in slowness must last for seconds before a handover.
- **Status:** In use. [Later changes](stalls-at-the-peak.md) met the aim of 1 s for a silent machine, and replaced the single early repeat.
- **Key figure:** With a zone of 18 processes stopped, the slowest payment takes 1.35 to 1.47 s, where it took 1.8 s.
- **What lost:** Repeating every copy early.

## The problem

We stopped nodes with `SIGSTOP` for 4 s, among 18 processes on one busy machine at 30,000 payments a second. These are the slowest payments of single runs, in seconds.

| | one node | a zone |
| --- | --- | --- |
| 8dd51726 | 1.36, 1.41 | 1.80 |
| Elections after 450 ms, with the new payment path | 2.0 | 2.0 |
| And an early repeat for each leader | 1.11, 1.32, 1.35, 1.47 | 1.35, 1.47 |

We had guessed that the election was the cost. In the simulator, with no relays and with clients that avoid the dead node, it is: the slowest payment takes 510 to 540 ms.
On real nodes the dead one is also a relay, which each path trusts for up to 300 ms. A call that had been sent on to a new leader then had only the timer of 1 s.

Repeating every copy early would have ended the bound of one such repeat, which a test guards.

## What is left

The 99th percentile of that second is 1.03 s in every row for one node, so that timer is still on the path. Our guess is that a validator often has no later call to the same shard, by which it could notice the loss.
It does probe, but the leader's answer makes it repeat nothing. Repeating then would also double the requests of a shard whose log has stalled, so it needs a measurement under load. It has not been tried.

When the zone woke, the slowest payment took 1.04 s. We have not measured a silent witness.

## Handovers

On 63 noisy machines, slow leaders handed over about once a second throughout a run. A gain of under 50 ms must now last for 8 s times the follower's slowness over that gain, and half a second at least.
The simulator's attacks on slow leaders give the same results as before. The effect on those machines has yet to be measured.
