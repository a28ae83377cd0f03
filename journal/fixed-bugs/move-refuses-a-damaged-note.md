# `move-archive` took a damaged note for another ledger's archive

Subject: The archive

- **Found by:** an independent tester (a model), on real processes.
- **Outcome:** Fixed.
- **Test:** `a_note_that_names_another_ledger_is_damaged`.
- **Cost:** None for a sound note.

## How it showed

One note's ledger ID was damaged in both stores. `move-archive` said that the archive was another ledger's, and the manual has its remedy under "damaged".

## The cause

The checksum of a JSON file covers its body, and not the ledger's ID beside it.

## The fix

A note or a store's ID that names another ledger is damaged, if the store's manifest names ours. The move then goes on, as for any note that is damaged everywhere, and `plan` names the file.
A file of the ledger itself is still called another ledger's, since nothing should invite an operator to delete one.
