# `witness abandon` trusted a survivor that had last read the archive before the restore

Subject: Witnesses

- **Outcome:** Fixed.
- **Test:** `abandoning_needs_every_store_or_the_word_that_nothing_else_survives` and `a_store_that_was_replaced_may_still_hide_a_restore`.
- **Cost:** While a store is down, or once one has been replaced, abandoning takes `--nothing-else-survives`.

## How it showed

It was known from reading. An independent tester of the design review's suspects (a model) cut one witness off from the stores too, restored, and then abandoned the retired two. The old cluster acked a rival of the new one's payment, while its nodes could read the new epoch.

## The cause

The command asked only whether the survivor had read the archive at some time since its start.

## The fix

The node reads every store afresh, after it has written its own note there. A store that is silent is no longer taken to hold nothing. [Notes in the stores](../decisions/notes-in-the-stores.md) has the design, and what lost.
