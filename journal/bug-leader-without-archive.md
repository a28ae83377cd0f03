# A leader that could not reach the archive kept its shard

- **Outcome:** Fixed.
- **Test:** `a_leader_without_the_archive_hands_over_to_a_voter_that_has_it`, on bare Raft groups. It fails without the fix.
- **Cost:** One byte in each envelope. A lane tries the archive once a second while its last round has failed, or while it follows a leader that is stalled.

## How it showed

The independent checker killed zone c, and took the stores away from zone a alone. The leaders in zone a answered nothing for the whole 18 s, although their followers in zone b reached both stores.

## The cause

With a voter down, [every answer needs a round](held-answers.md), and only the leader makes those. Nothing took the archive into account in choosing the leader.

## The fix

A leader that has refused requests for 1.5 s says so in its envelopes. Its followers then try the archive themselves, and it [hands over](../crates/core/multiraft/src/replica/outage.rs) to one that reached every store within 500 ms.
The successor releases entries by the usual rules. If nobody reaches the archive the leader stays, and keeps its right to the shortcut for when the missing voter returns.
