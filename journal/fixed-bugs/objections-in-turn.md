# Peers that object in turn prolong the wait for a store without limit

Subject: Recovery before witnesses

- **Outcome:** Fixed by [witnesses](../../docs/replication.md). No answer waits for a store to be confirmed.
- **Test:** On real processes, `a_peer_that_objects_to_the_stores_for_a_moment_and_falls_silent_holds_up_no_payment` and `payments_go_on_within_ten_seconds_when_each_node_gets_its_own_copy_of_the_stores`.

The rest of this entry describes clusters without witnesses, which 064f1c65 was the last to have.

- **Outcome then:** Not reached.
- **Test then:** `peers_that_object_in_turn_do_not_prolong_the_wait_beyond_the_limit_on_claims`, a unit test on a clock of its own, which is expected to fail.
- **Cost:** None.
- **What was open:** A node that has yet to confirm a store of the archive, as after a start, waits for as long as its peers only take turns to report a fault in that store and fall silent in between.
  If it has no other store, the shards that it leads answer nothing meanwhile, and their claims can last over 10 s. Repair the store or the links on those peers.

## How it showed

An independent reviewer found it by reading [the fix for copied stores](../fixed-bugs/claims-beside-copied-stores.md). We have not seen it on real nodes. In the test, each check meets an objection from one of two peers and silence from the other,
and they change places every time. The store is still awaited after 60 s.

## The cause

A node does not take the archive to be out while a store that takes its probes may yet be confirmed. That wait ends when one peer has kept up its objection for 3 s. A peer that falls silent starts again from nothing.

## Why it is not fixed

The end of the wait lets a shard answer [without a mark](outage-forgotten.md), so ending it beside stores that work risks a double spend, while prolonging it costs only time.
A node that is starting objects too, and one that restarts is silent. So peers that restart in turn beside a sound store give the same answers as the peers in the test.

Counting the objections of different peers together would undo the fix that `objections_that_are_not_repeated_do_not_end_the_wait` guards. A safe fix needs an answer that tells a peer which is starting from one whose store has failed,
which is a change to the protocol between nodes. It was not built.
