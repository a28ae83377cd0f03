# Records are lost if all nodes mount complete copies of every store, and those are thrown away

Subject: The archive

- **Outcome:** Fixed. Nodes take copies for the archive [only on an operator's word](#originals).
- **Test:** On real processes, `all_nodes_together_drop_nothing_into_complete_copies_of_both_stores`.

The rest of this entry describes clusters without witnesses, which 064f1c65 was the last to have.

- **Outcome then:** Partly fixed: [clusters with witnesses refuse such copies](#originals).
- **Test then:** `all_nodes_together_drop_nothing_into_complete_copies_of_both_stores`, which is expected to fail.
- **Cost:** None.
- **What was open:** In a cluster without witnesses, if the five nodes of the archive's panel all mount up-to-date copies of every store, that counts as a move of the archive, and discarding the copies loses what was written to them.
  With clones of whole file systems, or for a node that has never known the true stores, a majority of them is enough. If such a copy is a fork, accepted payments can be called `expired`.

## How it showed

We made it on purpose, while fixing [the other ways of trimming into a copy](../fixed-bugs/trimming-into-copies.md).

## The cause

To move the archive, an operator copies every store and points every node at the copies. That is exactly this fault, so no node can observe a difference. A cluster that refused one would refuse the other,
unless the operator had to announce each move, and that would only turn the fault into a mistaken announcement. The copies are then the archive, and throwing them away is the loss of every store.

A clone of a whole file system keeps its inodes, so a node cannot tell that its store has been replaced at all. For such clones of every store a majority of the panel is enough. We did not test that.

Afterwards the nodes find that the old stores lack their last files, trim nothing more, and raise an alarm.

## Review

An independent reviewer agrees for the whole panel: the nodes observe nothing that differs from a move, unless moves must be announced. The argument does not show that a majority must be enough for clones.
Nor does it cover a node that has never known the true stores, for which a majority of the panel is enough as well. They found that by reading, and did not test it.

## Originals

The proof above assumes that a move is not announced. Mounting a backup is an accident, though, and an announcement is not. So a store now holds a file `originals/IDENTITY`, which `init`, a restore or
`tollgate move-archive` writes. The identity is the inode or ETag and the time of `archive.json`, so a copy has the file and fails the test. A node accepts a replaced store only while some store is an original.

| option | verdict |
| --- | --- |
| Refuse copies while the stores at the remembered paths still exist | It misses a backup that is mounted over the same path. |
| Demand one store that the node has used before | Two copies that are mounted a minute apart pass, one after the other. |
| Name each store in the directory, and let the cluster copy to a new one | A remount still changes what a name leads to, unless shared directories are forbidden. |
| **A statement in the store, bound to its identity** | Built. It needs no state in nodes, and covers one that has never seen the true stores. |

The tests are in `cluster/moved_archive.rs`. The rule holds only with witnesses. Without them a refused archive stops payments, and the documented move of 657d967a would break.
A file system that numbers its files anew at each mount needs the command after every remount of all stores. A clone that keeps inodes and times is still taken for the original.
