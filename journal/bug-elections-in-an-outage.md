# Two elections in a row stop a shard while the archive is down

- **Outcome:** Partly fixed.
- **Test:** `a_shard_goes_on_in_an_outage_after_two_elections_in_a_row`, on bare Raft groups, which is expected to fail.
- **Cost:** None.
- **Still open:** While every store of the archive is down, a shard stops answering if a term goes by without an answer, as when an election times out or a second one follows before every voter is back. It goes on when any store returns, and its claims last until then. No answer is wrong.

## How it showed

The independent checker saw a claim last 33.7 s when a zone was lost during an outage. Acks stayed at 30% of the offer after every voter was back. [One election](bug-deposed-leader-in-an-outage.md) no longer does this, and
[needless handovers](bug-handovers-in-an-outage.md) are avoided. A voter that comes back by [a restart](bug-restart-in-an-outage.md) is a case of its own.

## The cause

Without a round, a leader may answer only if the term just before its own released an entry, and every voter testifies that it has voted for nobody else and has nothing that the leader lacks.
A leader in between could have overwritten an entry that a twin had released. [The model](held-answers.md#what-the-model-showed) spends a coin twice if the first condition is dropped, or if a unanimous election is trusted.

## A fix to try

Let each voter also testify to the last term in which any of its entries was overwritten. If none is later than the last term that released an entry, the terms in between seem harmless. That has not been modelled.
It would not cover a follower that has lost entries, since a twin may have released those.
