# A file that every store damages or loses between two reads is lost

- **Outcome:** Shown impossible if the whole file is lost.
- **Test:** `rows_that_nobody_reads_are_restored_before_the_other_store_loses_their_file`, which is expected to fail.
- **Cost:** None.
- **Outside the fault model:** Damaged rows show only when they are read, which is at least every 30 days by default. If the other store loses that file before then, its payments cannot be read back.

## Why no fix is possible

A store does not announce that a row has changed: the file's name, size and index are as before. So until somebody reads that row, every node sees exactly what it would see of a sound store, and acts the same.
Reading takes time, so some interval lies between two reads of a row. If the row changes in one store and the other loses the file within that interval, no sound copy is left, since the nodes have dropped theirs.

More stores, or parity, only raise the number of hits that it takes. [Reading back by a deadline](../fixed-bugs/unread-damage.md) bounds the interval, and an operator can shorten it or add a store.

## Review

An independent reviewer read the argument and agrees with it.

## A second reader (a model)

The argument holds if every store loses the whole file. Parity in each file could repair a damaged row, and has not been tried.
