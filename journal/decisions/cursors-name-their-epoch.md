# A cursor names the epoch that issued it

Subject: The feed

- **Decision:** The batch that begins an epoch says which cluster sent it, and the cursor keeps that as `issued_in`. Once a restore has ended an epoch that has `went-back`, every cursor issued in it is refused.
- **Status:** It stands. It replaces [checking each place against the archive](../fixed-bugs/reader-keeps-what-a-backup-lacked.md).
- **Key figure:** A reader that passed the old check counted 20,320 where the ledger had 321. The new check is one request to a store, where the old one also read a record for each shard.
- **What lost:** Checking places, a hash in each place, and the epoch in each place.

## The problem

A cluster that is started from a backup gives payments that are lost later, and watermarks above payments that are kept. After the restore, two kinds of cursor have places in that epoch.
Those that the old cluster gave cannot be believed. Those that the new one gave, from the archive, must be, or no reader could get through the epoch. Nothing told them apart, so we guessed from their places, and the guess was wrong both ways:

- A reader that had gone on to the backup's own payments had places that the archive has too, and kept the lost ones.
- A reader with `since` has no record at its watermark just after a skip, and was sent back to the beginning for nothing.

## The options

We compared these by argument, and built only the last.

| option | why not |
| --- | --- |
| Check more of each place. | A place says where a reader is, and not how it came there. |
| Keep a hash of what was read in each place. | A spool has no hashes, a skip reads nothing, and a false watermark leaves no record to hash. |
| Put the issuing epoch in each place. | Readers in Python, Go and TypeScript would have kept it unchanged. But nodes send each other places, so it needs a new format, and a bare time has no place. |
| Put it in the cursor. | Chosen. Each SDK copies one more field. |

## In detail

- Without the field, a cursor counts as issued in its places' epoch. So every stored cursor is judged on the safe side, and one in the present epoch has the same bytes as before.
- A node refuses a cursor from a later epoch than its own as unavailable. Otherwise a cursor from a drill could read on in the live cluster under the drill's name.
- A cursor may name an epoch and have no places. The index does that when a rewind or an export has left it only a time. One cursor stands for all the databases of a session, so it names the oldest epoch that any of them relies on.
- A stream that `old_ends` lacks began with a split that the archive never had. A place in it ends at the cut.
- The feed still [takes no watermark from the archive](../fixed-bugs/feed-believes-false-watermarks.md), and restores and exports still distrust such an epoch's. Those rules find the true payments, whoever reads them.
