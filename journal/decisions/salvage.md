# Salvage and the follower

Subject: Restores and audits

- **Decision:** Surviving disks and followers store *tails* beside the streams, and the plan joins them by range and serial. A disk gives what the retired witnesses' highest marks cover.
- **Status:** In use.
- **Key figure:** With every node killed under load and during splits, the archive alone lost the last 9.2 s of acks, a follower 0.06 s, and two zones' disks none.
- **What lost:** Appending to the old streams, a read-only mode of the storage, and asking the witnesses from each machine.

## The problem

A restore read only the archive, so it [lost acks that disks still had](../fixed-bugs/restore-reads-no-disk.md). A disk's commit index is not enough, since it is saved after the ack. Its whole log is too much, since a deposed leader's ends in entries that lost.

## Which entries

Marks of a lower rank may be of a history that lost. Those of the highest rank all lie in the log of the leader whose term that rank is, and the furthest of a quorum covers all that was committed.
So a disk gives its committed entries, and those up to any such mark that its log has by position and hash.

The furthest mark may never have been chosen. With one witness silent nobody can tell, and a next leader would have had to commit it too. A majority had synced its entries, and no answer contradicts them, so they are kept.

The first idea stopped there. But each mark replaces the last, so a follower that holds every ack and lacks the last unacked entry matches no mark. If its log has the same first entry of the marked term, one leader wrote both, and all that it has of that term is taken.
A test goes through every pair of logs of five entries, with two rival winners in each term. It found that a disk which had committed beyond the mark passed for complete.

One case is left. A follower lags in term 2, term 3 marks its own first entry, and only that follower's disk survives. Nothing proves its last entries, so they are left out, and the range is a hole.

## Choices

These were argued, and not measured against each other.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Where do the payments go? | In files of their own, which `found` carries into the new epoch. | The old streams. Two disks that end at different places would race for one segment's name, and could leave two stores with different files. A new shard would have to wait for its source's disk. And the follower would need a second mechanism. |
| How is a disk left unchanged? | Its folder is copied, and the copy is opened as a node would. | A read-only mode. Opening repairs torn writes and sets damage aside, so that would be a second recovery to keep right. |
| Who asks the witnesses? | `plan --retire`, which leaves the marks in the archive. | Each machine, which would need the authority's key. |
| What if a tail begins beyond the archive's end? | Its payments count, and the serials between are a gap. | Ignoring it, which loses a new shard's acks with its source's disk. Any parent-closed set of accepted payments is a ledger, so nothing needs them to be consecutive. |
| Where does a follower resume? | A minute before its start. | A saved cursor. After a long absence it would first read what the archive has long had, and protect nothing meanwhile. |

## Measurements

The three scenarios ran twice each at 500 payments a second, on a busy 32-core machine.

| what survives | acks lost | the earliest of them, before the kill |
| --- | --- | --- |
| The archive | 2,858 and 3,591 | 8.2 and 9.2 s |
| A follower too | 35 and 43 | 0.074 and 0.059 s |
| Two zones' disks too | 0 and 0 | |

On MinIO, at 2,000 a second, the archive lacked 13,259 payments. The follower had all but 15, and one disk of three had the rest.

`restore_time` restored 20 million coins, all from mints of four, in 34.6 s on that machine, at a load of about 100: 10.5 s to plan, 6.6 s to found, and 17.4 s to load.
The guess was that counting coins would dominate, but that took 1.8 s. Reading the unsealed IDs four times took 12.4 s. So a plan now reads them only if some parent may be lost, which halves the passes for a quiet or
fully salvaged ledger, and it reads as many streams at once as there are cores. Neither change was timed. Each node still reads and hashes whole segments for their IDs. A file of IDs beside each export would end that.
