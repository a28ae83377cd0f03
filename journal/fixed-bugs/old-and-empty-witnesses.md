# One witness on an old disk and one on an empty disk can hide a payment

Subject: Witnesses

- **Outcome:** Fixed.
- **Test:** `an_old_disk_and_an_empty_one_hide_nothing`, in the simulator's `witnessed` tests, and the planted bug `count-old-beside-empty`.
- **Cost:** If one witness loses its disk and another restarts before the next roster is logged, as in a power cut that destroys a disk, the groups refuse until `tollgate witness abandon`.

## How it showed

The outside checker spent 12,782 coins twice at a33c0b8f. The archive was out, and one zone had lagged. Then a second zone's nodes and witness went back to old disks, while the third zone's nodes were paused and its witness was emptied.
The fault model then excepted only two *old* disks.

## The cause

After a power cut, the quorum is every witness, with a majority on the named disks. That allows for one empty disk, or for one old disk, but nobody can see that a disk is old.

## What we tried

Commit a89538b3 makes a leader muster every voter before it uses such a quorum, as it does after `witness abandon`. The script of the test then passes, and a power cut that empties one witness still needs no operator.

But seed 10 of the simulator then failed. A node lost its disk, so did a witness, and another witness merely restarted. Two shards and the directory waited for a voter that would never return.
From inside, that looks just like the checker's schedule, so only one of the two can be served. The muster also does not help if every holder has forgotten. We reverted it, and widened the fault model's exception. That was the wrong choice: a fault may cost time, but never a right answer.

## The fix

Without a majority of named starts, a quorum needs *more* than a majority on the named disks: all three, or four of five. Any one of them may then be old, and a majority is still sound.
In the model `numbers`, the old rule gives two histories after 79,145 states. The new one has none in 441,936.

| what might prove a restarted witness's disk current | why it does not |
| --- | --- |
| The voters' logs | They may all have forgotten. |
| Its copy in the archive | That is a second behind, or as far as an outage of the archive was long. |
| The third witness | It may have missed the mark. |
| A note in shared memory of its last write | It would cover a restart of the process, but no reboot, and a power cut is the likely case. Not built. |

So only an operator can say. The alarm `awaiting_witnesses` names the lost disk, and `witness abandon` now needs no names: it then states only that no running witness's disk has gone back.
Those starts count as named ones, if they have the named disks. No muster is needed, and no witness has to be replaced. The model has no harm in 325,335 states, and shows that the disks must match.

Seed 192 then showed that the alarm could stay silent. The log ended in a roster that was in reach, so replicas kept winning elections and giving way within a second. The alarm now goes by the applied roster.

## Changed tests, for an independent review

- The simulator's operator now makes that statement, in `witnesses/last_resort.rs`. It does so only after the storm, when a replica reports a lost disk, and when all of that group's witnesses run and are truly no quorum. Such a state is the one above with a current disk in place of the old one, and no message differs. No limit has changed, and the run must still recover in full.
- `witness-faults` had a power cut that emptied one witness, and demanded recovery with no operator. It now has two. The plain one demands that. The one that empties a witness demands the alarm, makes the statement, and then demands the same recovery.
- The test above used to expect a commit once the holder was back. It now demands a refusal even then, since the holder might have forgotten too.
- The search of bare groups now also empties any witness, beside the one that has old disks.
