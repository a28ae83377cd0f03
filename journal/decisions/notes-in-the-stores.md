# Notes in the stores keep a ledger to one history

Subject: Restores and audits

- **Decision:** `restore plan` and `witness abandon` write a note in the archive's stores and then read. `node rebuild` reads them. No store ever leaves an epoch's list.
- **Status:** In use.
- **Key figure:** Seven ways to spend a coin twice are closed, with no change to what nodes or witnesses send or store.
- **What lost:** Letting stores leave by a note at the witnesses, logging abandonments, and having a rebuild wait for every witness.

## The problem

Each of the three commands was safe alone. But an abandonment lived only in the nodes' memory, and a plan only at the witnesses that it reached. So each could overlook the other, as [here](../fixed-bugs/abandoning-revives-a-retired-cluster.md) and [here](../fixed-bugs/retiring-the-abandoned-witnesses.md).
An abandonment is given just when no quorum can store anything. Only the stores are left then.

## In detail

[`notes.rs`](../../crates/core/witness-rules/src/notes.rs) has the four rules, and [`quorum.rs`](../../crates/core/witness-rules/src/quorum.rs) the one definition of a quorum.

- An abandonment visits every listed store, and a plan at least one, so one sees the other. A plan that sees an abandonment must retire its survivors.
- Two plans share a store or a witness. If they share a store, only one can claim the next epoch there. A witness refuses the second of two that share none.
- The nodes list a store once they believe it. They tell the listed stores first, then copy the notes into the new one, and give it the list last.
- An abandonment that names nobody needs no store. Its quorums have most of a roster's disks, and so meet any retirement's.

[The model](../../crates/testing/witness-model/src/notes.rs) runs two plans, an abandonment, a rebuild and the replacement of a store in every order, each cut short anywhere. It finds no harm, and finds some without any one of eleven clauses. Its first version let only witnesses show a rival plan, and found two restores around a new store.
It has one shard and one roster. It leaves out Raft, restarts, old disks and `upgrade`.

## What lost

| option | why not |
| --- | --- |
| A store leaves the list once a quorum of witnesses has noted that. | It spares the operator a statement after a store was replaced. But it needs a new record at the witnesses, which newly seated ones must inherit, and so a new format. Without that record, the model spends a coin twice. |
| Log the abandonment in each group. | The replica that is rebuilt from may lag behind that entry, and a restore reads no log. |
| A rebuild waits for every witness. | A lost zone and one more lost disk is the usual case for a rebuild. |
| Witnesses retire when they see a plan's note. | It costs a listing a second in each store, and a plan that is then refused would stop the cluster. |

## What still rests on a word

- `--old-cluster-is-stopped`, for [nodes that reach none](../limits/a-false-last-resort.md) of the plan's stores and witnesses.
- `--nothing-else-survives`, and `--give-up-plan` with it.
- Stores that only 9b92fcfe has used have no list, and no note of its abandonments. `plan` then goes by how many stores `shared.toml` names. So it does for a new store that the nodes have yet to list.
- A clone of a store's whole file system has its ID.
