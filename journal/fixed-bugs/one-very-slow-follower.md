# A shard had no leader for 17 s, since its majority included one very slow follower

Subject: Replication, splits and moves

- **Outcome:** Fixed.
- **Test:** `claims_end_when_a_majority_includes_one_very_slow_follower` and `claims_end_when_a_node_dies_among_starved_ones` in the simulator, and the scenario `slow-survivor`. `patience_with_a_slow_follower_does_not_keep_a_deaf_leader_in_office` guards the fix.
- **Cost:** For 10 s after a member has been silent for 0.25 to 3 s, a leader that loses its majority takes up to 3.5 s to step down, where it took up to 1.4 s. A starved follower stands for election sooner, perhaps needlessly.

## How it showed

The scenario `slow-survivor` declared an outage for shards that had two of their three replicas. With that excuse taken out, an independent reviewer saw a shard have no leader
for 17 s, and a claim last 20 s.

## The cause

A starved follower counts its election timeout in turns. It ignored candidates for fourteen turns after its leader had died. Once it had helped to elect a leader, that one stepped down
whenever the follower was silent for 700 ms, and the next election needed the same follower and its fourteen turns again.

## The fix

A follower makes up a few missed ticks, and goes by the clock when another voter asks for a pre-vote. A leader or a candidate waits longer for a member that has lately been silent and then
spoken again. Requests for votes do not count as speaking, since their sender may be unable to hear the leader. The rules are in `replica/slow_members.rs`, and change only timing.

These are the longest claims after a death in the simulator, as median and most, and the seeds in which one passed 10 s.

| who stands still between turns, and for up to | before | after |
| --- | --- | --- |
| one follower, 1 s | 8.9 and 11.1 s; 5 of 24 | 3.6 and 6.5 s; 0 of 48 |
| one follower, 1.5 s | 13.1 and 22.7 s; 24 of 24 | 6.1 and 8.0 s; 0 of 48 |
| one follower, 2.5 s | 24.9 and over 30 s; 48 of 48 | 8.9 and 14.3 s; 15 of 48 |
| every node, 0.8 s | 10.9 and 12.7 s; 39 of 48 | 7.3 and 9.3 s; 0 of 48 |
| every node, 1.5 s | 19.5 and 25.0 s; 48 of 48 | 10.6 and 17.9 s; 36 of 48 |

So [nodes that are slower still](../open-bugs/claims-on-slow-machines.md) break the limit. On real processes, `slow-survivor` without its excuse had a longest claim of 7.2 s in a run of 30 s.
That was on a busy machine, at a fifth of the reviewer's load, and with no run before the fix to compare it with.

## Attempts that failed

Going by the clock, without the leader's patience, made the worst seeds worse: 24.3 s for a follower that stands still for 1.5 s.

## Changed tests

`slow-survivor` no longer declares an outage for the slow node's shards, which makes it stricter.

## Review

An independent reviewer read the three rules against reads, handovers and fenced replicas, and found no wrong answer: reads are confirmed by a quorum and use no lease. The change to `slow-survivor` only takes
an excuse away, so it is stricter. The reviewer did not run it. `claims_end_when_a_node_dies_among_starved_ones` had 4 seeds where the test that first showed the bug had 24. It has 24 again, and passes.
