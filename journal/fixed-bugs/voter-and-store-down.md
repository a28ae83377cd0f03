# A shard that lacks a voter answers nothing while a store is down

Subject: Recovery before witnesses

- **Outcome:** Fixed by [witnesses](../../docs/replication.md). A voter, a witness and every store may be down together.
- **Test:** On real processes, `a_shard_that_lacks_a_voter_goes_on_while_every_store_is_down` and the scenario `zone-and-store`. In [the simulator](../decisions/successors-in-the-simulator.md): the attack `zone-and-archive`.

The rest of this entry describes clusters without witnesses, which 064f1c65 was the last to have.

- **Outcome then:** Shown impossible.
- **Test then:** `two_of_three_serve_while_the_archive_is_down` and `two_of_three_serve_while_one_store_is_down`, which are expected to fail. `a_shard_that_lacks_a_voter_and_a_store_waits_for_either` and the scenario `store-and-node` show that the wait ends by itself.
- **Cost:** None beyond that of [held answers](../decisions/held-answers.md#the-price).
- **What was open:** While a shard lacks a voter and any store of the archive is down, it takes no payment and its claims do not end. It goes on by itself when the voter or every store is back. No answer is false.

## How it showed

The scenario `archive-outage` killed nodes while a store was gone, and demanded that payments go on. So did the preparation of the attacks `urgent-snapshot` and `restarted-sender`, with the whole archive down.
They passed until answers were held. We keep those, since the [old bug](../fixed-bugs/old-disks-in-an-outage.md) was a double spend.

## Why answering would be unsafe

With the archive down, only two disks would know of the answer. If both went back, the third voter and the archive would see the same as if they had lost power before it, and the coin could be spent again.

With one store down, A and B would answer with the first store, and by the same rule B and C with the second. Those sets share only B, so one twin of B is enough for a double spend.
A rule could bear the loss of one named store, but [not of either](../decisions/held-answers-review.md#two-stores).
