# Voters that forget together are not noticed if the only store with the mark is then down

- **Outcome:** Not reached.
- **Test:** `disks_that_go_back_as_the_stores_swap_are_noticed` and `machines_that_are_reverted_as_the_stores_swap_release_no_rival`, which are expected to fail.
- **Cost:** None.
- **Still open:** While one store is down, a payment that every voter has is acked with a mark in the other store alone. If all three voters forget it, or two do and are vouched for, and they then reach only the store
  without the mark, its coins can be spent again.

## How it showed

An independent reviewer read it in the code of [marks first](bug-shortcut-forgotten.md). The second store is down while a payment is acked. The voters go back to before it. When they start, the second store is back and the first is down or lost.
The second store's marks are whole, though old, so the rejoin passes, and so does the round of a rival. Some store has worked at every moment, and the payment may be as old as the outage of the second store.

## The cause

A round in one store counts once every voter has the entry, and a rejoin is content with any one store. The two need not be the same store.

## What no fix can close

The voters and the second store hold just what they would if nothing had been acked since the moment to which the voters went back. Only the first store knows better. Machines that are reverted with their memory do not rejoin,
so for them this looks like a plain outage of the first store, through which we promise that payments go on. And if the first store is lost for good, nothing knows of the payment.

## A fix to try

For disks, let a rejoin that needs the marks wait for every store, in `Mirrors::read_marks`. The price is that after a power cut a cluster serves nothing while any store is down, where today [one store is enough](bug-reboot-in-an-outage.md).
