# No node repaired a damaged note, or the idle mark of a busy shard

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `a_damaged_note_or_idle_mark_of_the_present_epoch_is_repaired_and_an_absent_one_is_left_to_its_writers`.
- **Cost:** Each pass over the side files also reads every note and idle mark. Its pause grows to match, so passes are rarer in a large cluster.

A reviewer (a model) suspected it. Both kinds of file were left to their writers, but a note is written once, and a mark only while its shard is idle. The damage then stayed until a restore or an audit refused.

Nodes now replace a damaged copy with another store's. They still add no absent one, since the order in which a store gets its notes matters. If no copy of a mark is sound, they write one that claims nothing.
