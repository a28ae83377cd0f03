# A refused `witness abandon` left its note

Subject: Witnesses

- **Outcome:** Fixed for a store that is already read-only or full.
- **Test:** `an_abandonment_that_one_store_cannot_take_leaves_no_note_in_the_other`.
- **Cost:** A store that answers but takes no write bars an abandonment.

An independent tester of [the notes](../decisions/notes-in-the-stores.md) (a model) ran the command while one store was read-only. It wrote to the other, and then refused. Once the survivor had a new disk, that note barred a rebuild and a retirement.

The command now tries a write in every store before it writes a note in any. A store that fails between the two can still leave one. Replacing the witnesses that it names ends its effect.
