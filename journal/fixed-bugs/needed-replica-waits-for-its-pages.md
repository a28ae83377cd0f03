# A shard that needed a replica with a slow disk waited until that had written the pages that it missed

Subject: Disks and memory

- **Found by:** an independent tester (a model), on real processes. It was never released.
- **Outcome:** Fixed.
- **Test:** In the simulator, `a_replica_whose_disk_is_choked_with_pages_carries_its_shard_when_another_dies` and `a_choked_replica_that_is_needed_applies_nothing_however_far_behind_it_is`.
- **Cost:** From format 28, one byte in each append to a follower that its leader needs. A slow node may keep as many unapplied entries in memory as one that returns: 512 MiB on two cores.

## How it showed

A store was away under load, and one node's syncs of pages took 100 ms. After 40 s its spools had 184 MB, and the others' 653.
The load ended, and another node died. Payments and statuses then got `no_majority` for 35 s. No answer was wrong.

## The cause

It came with [the rule that a slow disk holds up only its own node](../decisions/slow-disks-and-pages.md). A follower with over 64 MiB of pages waiting, which we call choked, dropped every append, also when its shard needed it.

We expected [an annex](../decisions/annexes.md) to cover that. By our reading it could not: whenever the follower had room for a moment, it stored a long run of urgent entries. It then applied them whether or not it was choked, so its lane waited for the disk.

## The fix

- A replica that does not lead applies nothing while it is choked, and otherwise at most 6 MiB in a poll. So its lane does not wait.
- A leader marks each append to a follower without which it has no current majority. A choked follower stores those, and urgent ones, while its lane has memory for unapplied entries.
- Beyond that it drops them as before. If it is far behind, an annex then takes the new entries. If it is not, it paces the shard at its disk's rate.

The tester's script waited 38 s before the fix, with a follower 350 MB behind. With it, and a follower 770 MB behind, the slowest payment took 0.2 s and no status was refused. Those are one run each.
A run between them failed too, on cores that other programs had filled. Its payments took 17 s before the death, and no spool passed 34 MB, so no disk was choked.

## What we ruled out, unbuilt

| option | why not |
| --- | --- |
| A choked follower always stores entries. | It would often have the longest log when its leader died. It must then lead, and first apply all that it had put off. |
| Only an annex, even if the log has no gap. | An annex does not shrink. Once it was full, the shard would stop until all of it was applied, where now it is paced. |

## What remains

Before format 28, only urgent appends are marked, so a needed follower that is less than 64 entries behind paces its shard at once. A replica that must lead applies its whole backlog, and its lane may then wait for the disk.
