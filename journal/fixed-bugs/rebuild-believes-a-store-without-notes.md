# `node rebuild` believed a store that had no notes

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `a_rebuild_does_not_take_a_store_without_notes_for_a_proof`.
- **Cost:** While a store is silent, a rebuild needs one that the nodes have listed.

An independent tester of [the first fix](rebuild-believes-abandoned-witnesses.md) (a model) replaced a lost store without copying `notes`, and rebuilt while the other was out of reach. The abandonment went unseen, and a coin was spent twice.

The rebuild took any store that answered. The model had demanded one that lists itself, and the code now does too, unless all of the node's stores answer.
