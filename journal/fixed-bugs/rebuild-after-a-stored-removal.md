# `node rebuild` could not use a survivor that had stored its own removal

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `a_survivor_that_has_stored_its_own_removal_is_rebuilt` and `a_survivor_does_not_undo_a_removal_that_the_others_have_committed`.
- **Cost:** None.

A developer (a model) found it while fixing [the rest of a move](rebuild-amid-a-move.md). If every other replica was lost during the last commit of a move, the shard needed a restore. As leader, the survivor would have committed the entry and deleted itself, so it did not stand.

It now drops the entry, once a quorum of witnesses shows no mark of it. To the rules of safety that is a replica which forgets an entry, and the model has those. If the entry is marked after all, the survivor cannot seal. Later entries are counted without the survivor, so no payment loses a copy that its ack relied on.

A removal whose mark is chosen is committed. The move is then over, and the shard has no surviving member to rebuild from.

We did not build an entry that admits a removed replica again. Every node and the directory take a removal to be for good.
