# One witness on an old disk and one on an empty disk can hide a payment

- **Outcome:** A choice between two promises.
- **Test:** `an_old_disk_and_an_empty_one_hide_nothing_that_a_voter_remembers`, in the simulator's `witnessed` tests, which is expected to fail.
- **Cost:** None.
- **Still open:** Of the two witnesses that have a payment's mark, one returns on an old disk and the other on an empty one, and the archive lacks the mark. If each replica that held the payment is silent or has forgotten it, its coins can be spent again.

## How it showed

The outside checker spent 12,782 coins twice at a33c0b8f. The archive was out, and one zone had lagged. Then a second zone's nodes and witness went back to old disks, while the third zone's nodes were paused and its witness was emptied.
The fault model then excepted only two *old* disks.

## The cause

After a power cut, the quorum is every witness, with a majority on the named disks. That allows for one empty disk, or for one old disk, but nobody can see that a disk is old.

## What we tried

Commit a89538b3 makes a leader muster every voter before it uses such a quorum, as it does after `witness abandon`. The script of the test then passes, and a power cut that empties one witness still needs no operator.

But seed 10 of the simulator then failed. A node lost its disk, so did a witness, and another witness merely restarted. Two shards and the directory waited for a voter that would never return.
From inside, that looks just like the checker's schedule, so only one of the two can be served. The muster also does not help if every holder has forgotten. We reverted it, and corrected the fault model.
