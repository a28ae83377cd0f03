# Two rival marks and a restart of the third witness stop a group for good

- **Outcome:** Not fixed.
- **Test:** `a_group_outlives_two_rival_marks_and_a_restart_of_the_third_witness`, in the simulator's `witnessed` tests, which is expected to fail.
- **Cost:** None.
- **Still open:** A leader that is reverted or cloned with its memory can leave rival marks on two witnesses. If the third restarts before a later mark is chosen, the shard needs a restore.

## The cause

The two marks have one number and one rank. The third witness may have taken either, which would then have been chosen and acknowledged. After its restart its disk may be an old one, so what it shows proves nothing.
Every replica is fenced, although every process runs. Abandoning two witnesses does not help, since [each holder lacks the other's entry](rival-tails-stop-a-muster.md).

## A possible cure

An operator could state that no witness's disk has gone back, as `witness abandon` does, but without giving any up. Two named disks would then be a quorum. That is neither modelled nor built.
