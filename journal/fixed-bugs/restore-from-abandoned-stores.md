# After a move of the archive, a restore read the abandoned stores

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `stores_that_the_archive_has_left_refuse_nodes_witnesses_and_commands`
- **Cost:** `move-archive` lists the old and the new stores, and must be given every store.

## How it showed

An independent tester of the operator's tools (a model) moved the archive and later restored, both as the manual says. The offline audit passed, and the restore lost all 100 payments since the move.

## The cause

Commands take their stores from `admin/shared.toml`, which no step changed. Nothing in the old stores showed that they had been left.

## The fix

`move-archive` updates that file, and [the old stores refuse every reader](cut-off-during-a-move.md), which covers backups of the file. Nodes note their stores in `addresses.json`. A copy has that file too, so the command finds the old stores without the `admin` folder.

A move that 1.0.0 made has left no trace in the old stores, so the changelog has the operator repeat the command.
