# Nodes that were cut off during a move of the archive dropped payments into the old stores

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `stores_that_the_archive_has_left_refuse_nodes_witnesses_and_commands`, `a_node_that_hears_from_neither_panel_nor_directory_stops_writing`
- **Cost:** Nothing is archived while half of the panel and most of the directory are silent. A bucket gets one more read for each seal, and for each copy that a witness writes.

## How it showed

An independent tester of the witnesses (a model) cut off two partners among nine nodes, and moved the archive without them. When the cut healed, they uploaded to the old stores and confirmed each other's files.
Every replica dropped those records, and 52 to 66 of 200 acked payments could no longer be read.

## The cause

A node that had once passed its check took a silent panel for another pass. And `move-archive` wrote only to the new stores, so the old ones looked as sound as ever.

## The fix

Either of two rules is enough for that case.

1. **A store that was left says so.** `move-archive` replaces its `archive.json`, and then checks that the new stores have its files. A writer reads `archive.json` after its write. So the move sees the file, or the writer sees the move.
2. **Writing takes a lease.** Most of the panel, or else of the directory's voters, must have seen the node's probe within 25 s. One silent check ends the lease. This covers old stores that the command cannot reach, such as a mount that only the cut-off machines still have.

| option | why not |
| --- | --- |
| A file of its own for the word | It costs a request at each check, every reader must remember to look, and 1.0.0 would ignore it. |
| Only the panel renews the lease | Dead nodes stay on the panel, so a cluster that has repaired itself would stop archiving. |
| Any node that has passed renews it | The two partners would vouch for each other. |
| `move-archive` copies what is lacking | On the way back from a fork, it would copy foreign payments into the true stores. |

If the old stores cannot be told, and the cut-off nodes are most of the directory, they still write there. The rest of the cluster then has no directory, which the operator cannot miss.

Two tests that move to incomplete copies on purpose now give `--give-up-old-stores`. Their faults and checks are the same.
