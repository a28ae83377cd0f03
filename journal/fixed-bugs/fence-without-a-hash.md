# A reverted leader could lead an old disk past its fence

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_reverted_leader_releases_no_rival_with_an_old_disk_that_every_voter_has_answered`, and the others in `old_starts/fences.rs`. The model's are in `held_answers/reported.rs`.
- **Cost:** Each envelope is 4 bytes longer, and 24 more for each voter that was ahead of a sender that is still fenced (wire version 22). There is no new exchange, and no election after a restart.
  If a replica restarts while the voters hold two histories of one term, it is behind at least one of them, and neither is released that far, the shard can be without a leader until an operator chooses. That takes a leader that was reverted or ran twice,
  and raises `no_leader`. The shard used to go on with the longer history, which might be the wrong one.

## How it showed

The model found it during [an attempt on the restart stall](restart-stall.md), and it then showed on bare Raft groups. [The review of held answers](../decisions/held-answers-review.md#what-cannot-be-had) had noted that these two faults
give wrong answers, but the known bugs did not list them.

All three voters store a payment in an outage. The leader A is reverted, and is cut off from C. B starts on an old disk, and rejoins with the answers of both. C falls silent, the archive returns, and A releases a rival with B.
In the same way A could answer a read that missed the payment.

## The cause

B was fenced at the position of C's last entry. But a fence only restrained votes, so B followed A, and A wrote the same position again. Unlike in [the other losses of an outage](outage-forgotten.md), a voter that has the payment was asked.
Votes compared only positions too, so A could also win a later term with its rival.

## The fix

A leader already compares hashes with each follower. Now a fenced replica stands in for the voters that answered it (then `crates/core/multiraft/src/replica/reported.rs`).

1. An answer to a rejoin names the hash of the voter's last entry. A fenced replica names those that lie beyond its own log in every envelope. A leader or candidate whose log ends in that term counts the replica only if it has them,
   and a leader answers a read only once it has applied them. A leader that has not reached one steps down.
2. The replica stores no other entry that the leader of that term sends for such a position.
3. A vote names the voter's last entry, and a candidate checks it in the same way. So a log that ends in a later term needs no check, and Raft may replace an uncommitted tail as usual.

A candidate that could not count a voter no longer answers a rival's pre-vote with one of its own. Otherwise a reverted leader with the longest log made the others withdraw for ever.

The model finds no wrong answer in two terms, for three placements of the two faults. It finds one without any one of the three rules.

## Other ways that we considered

- To refuse a leader until the replica has compared logs with it takes a new exchange. The leader has the hashes already, so it does the comparing.
- To force a new term after a rejoin costs an election at every reboot, and is not enough, since the reverted leader wins it with a log as long as the fence.

## Review

An independent reviewer found no wrong answer, and no stall without a machine that goes back in time or runs twice. While a term has one leader, any log that ends in that term and has reached the fence has every reported entry.

- The test that was expected to fail keeps its script and its assertion, so it is as strict. Tests in `fences.rs` fail when any one of the three rules is taken out.
- `restarts_alone_never_leave_a_shard_to_an_operator` mixes power cuts, hung disks, cut links, moves and outages of the archive, with three and five voters. The shard served afterwards in each of 800 seeds, of which CI runs 40. It makes no splits.
- In one of those seeds, a candidate did not count a pre-vote, and logged the warning. A vote's envelope is filled in when it leaves, and can then name a later entry than the voter knew of when it voted. That costs one vote, and the runbook now says so.
- The stall needs no old disk. A reverted leader with the longest log and an ordinary restart of a follower are enough, and a plain vouch then ends it (`a_restart_beside_a_reverted_leader_needs_no_accepted_loss`). The runbook had named only the last resort.
