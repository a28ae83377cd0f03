# Claims outlast 10 s when a node dies among slow disks or very starved nodes

- **Outcome:** Partly fixed.
- **Test:** `claims_end_when_a_node_dies_among_slow_disks`, `claims_end_when_a_node_dies_among_very_starved_ones` and `claims_end_when_a_majority_includes_a_follower_that_stands_still_for_seconds` in the simulator, all expected to fail.
- **Cost:** [That of the partial fix](bug-one-very-slow-follower.md), and a validator keeps an unanswered Claim for 6 s where it was 2.3 s.
- **Still open:** After a node dies, claims can last 11 to 24 s if every disk takes about 700 ms to sync, if every node stands still for up to 1.5 s at a time, or if a follower that the majority needs does so for 2.5 s. Stalls of 0.8 s on every node rarely give just over 10 s. No answer is wrong.

## How it showed

On real processes with syncs of 800 ms, an independent reviewer saw claims last 12 to 17 s. These are the longest claims after the death in the simulator, over 48 seeds, with the partial fix.

| every node | median | most | seeds over 10 s |
| --- | --- | --- | --- |
| syncs in 400 ms | 5.9 s | 8.8 s | 0 |
| syncs in 700 ms | 11.0 s | 14.7 s | 36 |
| stands still for up to 0.8 s | 7.3 s | 9.3 s | 0 |
| stands still for up to 1.5 s | 10.6 s | 17.9 s | 36 |

## The cause

Five syncs lie in a row between the death and the claim's end: the candidate's vote, the voter's, the new leader's first entry, the Abort, and the Release. On a busy
disk each may first wait for the sync that is under way. So from about 1 s a sync, this protocol cannot keep the limit whatever its timers are. At 700 ms the election alone takes 6.6 s at the median.

## The fix

[Elections now allow for starved nodes.](bug-one-very-slow-follower.md) That does nothing for slow disks.

A validator also forgot a Claim that it had given up 2.3 s after sending it. On starved nodes a grant can come later than that, and the claim then waited for the resolver's 3 s. It now remembers the Claim for 6 s.
With stalls of 0.8 s, that was the cause in the one seed of 160 that passed 10 s. But of 304 seeds with the change, two others still did, with 10.1 and 10.4 s. We have not traced those. The median is 7.2 s either way.

## Attempts that failed

Each was tried in the simulator with syncs of 700 ms, where 18 seeds of 24 passed 10 s without it. None was kept.

- Starting a voter's election timer only when its vote is synced left 16.
- Spreading a slow log's uncommitted entries over the time of a commit left 12, and 11 with the first. It made the longest claim at 400 ms worse, 9.6 s against 8.8 s.

An independent reviewer also tried overlapping the two syncs of an election, and resolving a claim as soon as its attempt ends. The first changes Raft's rules, and the second made three scenarios fail.
Combined with other changes on real processes they gave 15 s, which was worse than without them. The overlap is the most promising step that is left, and needs a reviewer of its own.

## Changed tests

`an_abandoned_claim_is_remembered_for_as_long_as_it_may_be_granted` asserted that a Claim is forgotten after 4 s. It now asserts that it is remembered then, and forgotten after 6 s.

## Review

An independent reviewer ran the three tests, and each fails because a claim outlasts 10 s. With every node standing still for up to 1.5 s, one claim lasted 23.8 s, which is more than the table's most.

Another reviewer judged the changed test of abandoned Claims to be as strict, since it still checks both sides of the limit. Remembering a Claim for longer changes only whether its late grant is heard.
