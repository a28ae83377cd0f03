# A reverted leader can lead an old disk past its fence

- **Outcome:** Not reached.
- **Test:** `a_reverted_leader_releases_no_rival_with_an_old_disk_that_every_voter_has_answered`, which is expected to fail.
- **Cost:** None.
- **Still open:** A payment that is acked while the archive is out has no mark. If one machine is then reverted with its memory and a second goes back to an old disk, its coins can be spent again with no vouch,
  if the third voter answers the second's rejoin but writes no mark for the payment in time.

## How it showed

The model found it during [an attempt on the restart stall](bug-restart-stall.md), and it then showed on bare Raft groups. [The review of held answers](held-answers-review.md#what-cannot-be-had) had noted that these two faults
give wrong answers, but the known bugs did not list them.

All three voters store a payment in an outage. The leader A is reverted, and is cut off from C. B starts on an old disk, and rejoins with the answers of both. C falls silent, the archive returns, and A releases a rival with B.

## The cause

B is fenced at the position of C's last entry. But a fence only restrains votes, so B follows A, and A writes the same position again. Unlike in [the other losses of an outage](bug-outage-forgotten.md), a voter that has the payment was asked.

## A fix to try

With these three rules, a trial version of the model found no wrong answer in two terms, for three placements of the two faults. It found one with only the first rule, and with only the first two.

1. An answer to a rejoin names the hash of its log. The replica follows no leader whose log contradicts the highest answer, nor a leader of that answer's term that lacks it.
2. A fenced replica confirms no read.
3. A replica does not rejoin if two answers have different hashes at one position.

The model compares whole logs in one step. The code would have to do that before the replica acknowledges anything, which takes a new exchange with the leader and a change of the wire format.
