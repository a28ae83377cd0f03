# A voter that forgets is not noticed if the only witness in reach with the mark is reverted too

- **Outcome:** Partly fixed. What remains is shown impossible.
- **Test:** `an_old_disk_beside_a_reverted_witness_is_noticed_though_the_other_holders_are_silent`, in the simulator, which is expected to fail. The sections below describe clusters without witnesses, where a store had the place of the witness.
- **Cost:** After a majority of its machines have rebooted, a shard [waits for every store](../fixed-bugs/reboot-with-a-store-down.md), where any one used to do. No format has changed.
- **Outside the fault model:** One holder of a payment forgets it, one holder of its mark is reverted with its memory, and the other holders of both are silent. No running node that has heard from that witness since its snapshot reaches it in time. The payment's coins can then be spent again.

## What remains with witnesses

[Any node that has heard from the witness since its snapshot now exposes it](../fixed-bugs/reverted-witness-goes-unnoticed.md). Suppose that each such node is silent, cut off from the witness, or has restarted. Compare two runs.

1. At the moment of the snapshot the first zone dies, with one replica and one witness. The second witness pauses for a while, and the second replica reboots.
2. A payment is acked by those two replicas and those two witnesses. The first zone then dies, the second witness is reverted, and the second replica starts on a disk from that moment.

Every process that the survivors can reach holds the same bytes in both. The first is the loss of one zone, which must be served, so the second is served too. Only quorums that share two witnesses would close it, and those need a fourth zone.

## How it showed

An independent reviewer read it in the code of [marks first](../fixed-bugs/shortcut-forgotten.md). The second store is down while a payment is acked. The voters go back to before it. When they start, the second store is back and the first is down or lost.
The second store's marks are whole, though old, so the rejoin passed, and so did the round of a rival. Some store has worked at every moment, and the payment may be as old as the outage of the second store.

## The cause

A round in one store counts once every voter has the entry, and a rejoin was content with any one store. The two need not be the same store.

## The fix

A shard's replica that [needs the marks](../retired/replication-without-witnesses.md#marks-when-a-majority-may-have-forgotten) to rejoin now needs those of every store. An ordinary vouch does not change that. One store still does for the directory, and for a disk whose run is proved.

Such a proof can be [out of date](../fixed-bugs/stale-proof-of-a-run.md), if the shard has gone on with copies of the disks. So the first release after a rejoin that rested on the marks needs every store too. Whichever store the original machines reach then has a mark that they lack.

A read of the marks used to give up on a store half a second after the first had answered, which would now stop a shard for good beside a slow store. It waits for twice as long as the slowest store last took, up to 10 s.

An operator who replaces a lost store gives up the marks that only it had. The runbook says to do so only with every node on its newest disk.

## What no fix can close

Take two runs. In the first, the first store fails at time T, and nothing else happens. In the second, the second store fails at T and a payment is acked. Then the machines are reverted with their memory to T, and the stores swap.
The voters and the second store hold the same bytes in both runs, and no process has restarted. We promise that payments go on in the first run, so they do in the second. If the third voter restarts on a disk from T, the first run has a reboot of one machine,
which a shard bears too. Only the first store knows better, and it does not answer.

## Changed tests

In `a_shard_goes_on_after_twins_that_each_reached_one_store` and `a_mark_that_is_in_only_one_store_may_stand_for_an_answer`, a clone rejoined with one store, which is now refused. It now rejoins before that store fails.
The rounds, the stores' contents and the checks are the same. `marks_never_fall_and_are_the_highest_of_the_stores_that_answer` now also checks that a reading says that it lacks a store.

## Review

An independent reviewer read the fix and the three changed tests, and found those as strict. In the two with a clone, each side still makes its rounds in one store alone. The way out for a lost store ran on real nodes.
The quicker form of it, a copy of all of `epochs`, [made running nodes exit](../fixed-bugs/copied-store-stops-every-node.md), which is fixed.

A cluster's first start rests on the marks too. So a shard whose store fails between that start and its first release, some tenths of a second after its nodes are ready, waits until the store is back.

A second reviewer read the three changed tests, and finds each as strict as before. Both scripts with twins still fail unless each side commits its word and the side with one store releases nothing, and their closing checks are unchanged.
The expected failure can come only from the last step. The test of the marks compares the same marks as before, and one more field.

## A second reader (a model)

The argument for what remains holds, given three zones.
