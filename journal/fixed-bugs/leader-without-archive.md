# A leader that could not reach the archive kept its shard

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_leader_without_the_archive_hands_over_to_a_voter_that_has_it`, on bare Raft groups. It fails without the fix.
- **Cost:** One byte in each envelope. A lane tries the archive once a second while its last round has failed, or while it follows a leader that is stalled.

## How it showed

The independent checker killed zone c, and took the stores away from zone a alone. The leaders in zone a answered nothing for the whole 18 s, although their followers in zone b reached both stores.

## The cause

With a voter down, [every answer needs a round](../decisions/held-answers.md), and only the leader makes those. Nothing took the archive into account in choosing the leader.

## The fix

A leader that has refused requests for 1.5 s says so in its envelopes. Its followers then try the archive themselves, and it hands over (then `crates/core/multiraft/src/replica/outage.rs`) to one that reached every store within 500 ms.
The successor releases entries by the usual rules. If nobody reaches the archive the leader stays, and keeps its right to the shortcut for when the missing voter returns.

## Review

An independent reviewer found no wrong answer, and reproduced two stalls on bare Raft groups. Neither is fixed.

- **The leader always tries the first voter that looks fit, even if its disk hangs.** That voter still reaches the archive, and lags by few entries. The leader stayed for all of 60 s, although its other follower could have served. The fix does not cover this case.
- **The leadership goes round while the stores can be read but not written,** since a follower's trial writes nothing. With a voter down it moved every 20 s. After 60 s of that, the shard did not answer when the voter returned.
  With stores that were wholly down the leader stayed, and the shard did answer. So the fix has caused this stall, which lasts until a store takes writes.
