# Needless handovers stopped shards during an outage of the archive

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `nobody_is_offered_the_leadership_during_an_outage` and `a_shard_goes_on_after_two_handovers_in_quick_succession`, on bare Raft groups. Both fail without the fix.
- **Cost:** During an outage, leaderships are not evened out, a slow leader stays unless its node is slower than 500 ms, and shards are not split for their load.

## How it showed

The scenario `old-ledger` failed on a machine with ten times more work than cores. During its outage of the archive, with every node up, one shard after another stopped answering until the outage ended.

## The cause

Nodes that were slow by turns handed leaderships back and forth, and the planner evened them out again, several times a second. Some of those elections timed out, and the logs show the skipped terms.
A leader inherits the shortcut (then `crates/core/multiraft/src/replica/inherit.rs`) only from the term just before its own, and only if that term released an entry. So each such failure lasted for the rest of the outage.

## The fix

While rounds fail, a leader counts its followers as unfit to lead (then `crates/core/multiraft/src/replica/outage.rs`), so neither it nor the planner moves the leadership for speed or balance.
An order that was already on its way waits until the term has released an entry. A node that stops still hands over.

A lane learns of an outage only when it tries a round, which a late voter or a new term makes it do. So a first handover can still begin, and [elections that nobody asked for](overwritten-in-an-outage.md) can still stop a shard.

## Review

An independent reviewer read the rule. It cannot keep the leadership on a hung disk, since a leader that a follower has left behind steps down by another rule, which this one does not touch.
The rule for [a leader without the archive](leader-without-archive.md#review) can still lose the shortcut by needless handovers.
