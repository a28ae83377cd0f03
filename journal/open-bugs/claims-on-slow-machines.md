# Claims outlast 10 s when a node dies among slow disks or very starved nodes

- **Outcome:** Partly fixed.
- **Test:** `claims_end_when_a_node_dies_among_very_starved_ones` and `claims_end_when_a_majority_includes_a_follower_that_stands_still_for_seconds` in the simulator, and `so_do_starved_ones` on a bare group, all expected to fail. `claims_end_when_a_node_dies_among_starved_ones` failed without the changes to elections below, and `a_ticket_that_joins_an_overdue_claim_gets_no_more_time` guards the limit on new tickets.
- **Cost:** [That of the partial fix](../fixed-bugs/one-very-slow-follower.md), and a validator keeps an unanswered Claim for 6 s where it was 2.3 s. A slow attempt that joins a claim which is 3 s old may be aborted, and must then try again.
- **Still open:** After a node dies, claims can last over 10 s if every node stands still for up to 1.5 s at a time, or if a follower that the majority needs does so for 2.5 s.

## How it showed

On real processes with syncs of 800 ms, an independent reviewer saw claims last 12 to 17 s. These are the longest claims after the death in the simulator, over 48 seeds, with the partial fix.

| every node | median | most | seeds over 10 s |
| --- | --- | --- | --- |
| syncs in 400 ms | 5.9 s | 8.8 s | 0 |
| syncs in 700 ms | 11.0 s | 14.7 s | 36 |
| stands still for up to 0.8 s | 7.3 s | 9.3 s | 0 |
| stands still for up to 1.5 s | 10.6 s | 17.9 s | 36 |

## With witnesses

With syncs of 400 ms on every node and witness, the outside checker saw a claim last 12.0 s. That schedule kept the promise at 657d967a, and does so with quick witnesses.
Each change of leader took 6.4 s. A new leader waited for five round trips to its witnesses, and [now waits for three](../decisions/sealing-from-a-reading.md). We have not run that schedule since.

## The cause

Five syncs lie in a row between the death and the claim's end: the candidate's vote, the voter's, the new leader's first entry, the Abort, and the Release. On a busy
disk each may first wait for the sync that is under way. So from about 1 s a sync, this protocol cannot keep the limit whatever its timers are. At 700 ms the election alone takes 6.6 s at the median.

## The fix

[Elections now allow for starved nodes.](../fixed-bugs/one-very-slow-follower.md) That does nothing for slow disks.

A validator also forgot a Claim that it had given up 2.3 s after sending it. On starved nodes a grant can come later than that, and the claim then waited for the resolver's 3 s. It now remembers the Claim for 6 s.
With stalls of 0.8 s, that was the cause in the one seed of 160 that passed 10 s. But of 304 seeds with the change, two others still did, with 10.1 and 10.4 s. The median is 7.2 s either way.

### The tail with stalls of 0.8 s

Later, seed 14 of `claims_end_among_starved_nodes_with_a_sound_archive` gave 10.4 s. Its first election took 4.2 s. Then the leader of the payment's home stood still for 0.8 s and was deposed,
the vote was split, and the resolver had to wait for that second election. We traced other slow seeds too, and changed three things.

- The winner of a tie between pre-candidates still granted the loser's pre-vote if their logs were equal, so both stood and split the vote. It now leaves that request unanswered, if the two are a majority.
  Without that condition, five voters that were only partly connected elected nobody, as the attack `two-twins-vote` showed.
- After a failed election, candidates and followers with no leader counted their timeouts in turns, which took 5 to 6 s. The followers now make up missed ticks, as one with a leader does. Candidates did too, until the [review](#review).
- Each ticket that joined a claim on a slow log gave it 3 s more, without end. One that joins after the first 3 s now gives it none.

These are the longest claims over 400 seeds, with a sound archive. The second row is the first version of these rules, and the third is what remains after the review.
Seed 14 passes partly because its course has changed. With 4 bad seeds in 400, a change that gives the test's 24 seeds other courses has about one chance in five of failing it.

| | median | 90th percentile | 99th percentile | most | over 9 s | over 10 s |
| --- | --- | --- | --- | --- | --- | --- |
| before | 7.6 s | 8.9 s | 11.3 s | 14.1 s | 33 | 10 |
| first version | 7.5 s | 8.7 s | 9.9 s | 13.8 s | 22 | 3 |
| cbb6d20e | 7.5 s | 8.7 s | 10.0 s | 13.8 s | 22 | 4 |

The three of the first version (120, 207 and 234) have no second election. In the two that we traced, a contested payment is resent many times and its tickets overlap on one coin.
It seems to take the coin again as soon as it is released, which the test counts as one claim, but we have not confirmed that. A leader that stands still for over 0.7 s can also still be deposed.

## Attempts that failed

Each was tried in the simulator with syncs of 700 ms, where 18 seeds of 24 passed 10 s without it. None was kept.

- Starting a voter's election timer only when its vote is synced left 16.
- Spreading a slow log's uncommitted entries over the time of a commit left 12, and 11 with the first. It made the longest claim at 400 ms worse, 9.6 s against 8.8 s.

With stalls of 0.8 s and 150 seeds, making up ticks without the rule for ties was worse than neither: 13 seeds passed 10 s, against 4. More patience with a silent leader, a longer
deadline for the resolver, and resolving at once under a new leader made no clear difference.

An independent reviewer also tried overlapping the two syncs of an election, and resolving a claim as soon as its attempt ends. The first changes Raft's rules, and the second made three scenarios fail.
Combined with other changes on real processes they gave 15 s, which was worse than without them. The overlap is the most promising step that is left, and needs a reviewer of its own.

## Changed tests

`an_abandoned_claim_is_remembered_for_as_long_as_it_may_be_granted` asserted that a Claim is forgotten after 4 s. It now asserts that it is remembered then, and forgotten after 6 s.

## Review

An independent reviewer ran the three tests, and each fails because a claim outlasts 10 s. With every node standing still for up to 1.5 s, one claim lasted 23.8 s, which is more than the table's most.

Another reviewer judged the changed test of abandoned Claims to be as strict, since it still checks both sides of the limit. Remembering a Claim for longer changes only whether its late grant is heard.

A third reviewer attacked the changes to elections on bare groups of three, in `old_starts/elections.rs`, with every choice of one-way links and with starved nodes, slow disks and a hung disk.

- **Making up a candidate's ticks was a regression, and is undone.** Beside a voter that takes one turn every 2.5 s, a candidate with a turn every 100 to 200 ms gave up before each vote arrived. In nine such cases of twelve nobody
  was elected in five minutes, where it had taken at most 55 s. It now takes at most 40 s. `a_starved_candidate_waits_for_a_voter_that_is_slower_still` fails if they do so again.
  Making up ticks only until the first or second timeout left some of those stalls.
- **An older stall remained.** A candidate that is not starved gives up in the same way, with or without these changes. A vote takes the voter two turns, and the longest timeout is 2.8 to 4.2 s.
  A voter says that its vote will follow only at its next tick. A starved one now says so at once, which has cured it.
- The rule for ties caused no stall. It matters only if messages are reordered or lost, since the winner's request is sent before its grant. `the_winner_of_a_tie_does_not_help_its_rival_to_split_the_vote` and
  `starved_followers_without_a_leader_make_up_their_ticks` each fail without their rule.
- The rest was only read. A replica that has not rejoined ignores both requests and grants, a fenced one does not campaign, and a winner with a hung disk becomes a candidate, which answers pre-votes again.
  A ticket that begins a claim joins it at age zero, so an attempt that was aborted for joining late has its full time on a new claim.

## Since then

[Several changes](../decisions/favourites.md) have removed the tail with stalls of 0.8 s, and nearly all of that with syncs of 700 ms. The rest is near the protocol's floor. A write waits for up to two marks, and a claim needs two more writes, which is 10 s with marks of 2.5 s. A follower that is needed must take at least five turns.

Leaders also [took slow witnesses for a queue](../fixed-bugs/slow-witnesses-taken-for-a-queue.md). Curing that helped ordinary payments, but each test here that is expected to fail still does.

## Slow disks, and the boundary

[Fewer syncs now lie in a row.](../decisions/syncs-after-a-death.md) `claims_end_beside_very_slow_witnesses_while_every_voter_is_up` and `claims_end_while_every_voter_is_up_on_a_slow_disk_that_the_witnesses_share` pass with their 200 seeds.
The floor that we gave above was none: a mark need not take two syncs.

Starved nodes remain. A follower that is needed takes a turn each for the pre-vote, the vote, the first entry, the Abort and the Release. With stalls of up to 2.5 s, even four of those can take 10 s.
One trace also showed a winner that stepped down after 0.7 s, since it had yet to see how slow its follower was. Curing that would shorten the tail, and would not pass the test.

## On real processes

`slow-survivor` starves a follower that the majority needs. At 14,000 to 26,000 payments a second it [had claims of up to 16.4 s](../decisions/lines.md). We take that for this bug, but have not traced it. On 6020e4cc a crowded machine let it offer only 698 a second, and the longest claim was 5.5 s.
