# One election under load stopped a shard for the rest of an outage

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_shard_goes_on_in_an_outage_once_its_deposed_leader_is_back`, on bare Raft groups, which fails without the fix. In the model, `an_heir_need_not_have_what_its_predecessor_never_committed`.
- **Cost:** None.

## How it showed

The independent checker paused a node for 3 s while the archive was down. The shards that it had led answered nothing until the archive returned, although every voter was back.

## The cause

A new leader inherits the shortcut (then `crates/core/multiraft/src/replica/inherit.rs`) only if its log contains that with which each voter came into the term. A busy leader that is cut off nearly always has entries that reached nobody.

## The fix

A voter that led the last term in its present start testifies to what it had committed, and not to its last entry.

That is safe because a released entry was committed by a majority, which has a sound voter. If that voter was a follower, it testifies to its whole log, as before. If it was the leader that committed the entry, its commit index covers it.
No later leader can have counted the deposed leader's copy, since that would have brought it into a later term. A leader that restarts has forgotten that it led, and its new start takes the shortcut away.

The model has the change, and its counter-examples for the other conditions still stand. It found no wrong answer with a vouched twin, an old disk with a vouch, two old disks or a reverted machine, nor with a twin beside an old disk.

## Review

An independent reviewer compared the code with the argument and the model, and found no way to a wrong answer. A leader testifies to its commit index only if it has committed an entry of its own term,
so the index also covers what it inherited. One that steps down because it has forgotten entries gives no testimony for the next term.

They searched the model further under the rules of the code, and it found no wrong answer. A reverted leader, a reverted follower, and an old disk with a vouch were each searched in three terms. Those three, a vouched twin,
and two old disks were searched in two terms with delayed acknowledgements and leaders that resign. Five voters and changes of members are not modelled.
