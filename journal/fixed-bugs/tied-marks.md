# Two rival marks and a restart of the third witness stop a group for good

Subject: Witnesses

- **Outcome:** Fixed, as far as is possible. The group needs `tollgate witness abandon`, and no longer a restore.
- **Test:** `that_word_also_decides_between_rival_marks_after_the_third_witness_has_restarted`, in the simulator's `witnessed` tests.
- **Cost:** None.

## The cause

The two marks have one number and one rank. The third witness may have taken either, which would then have been chosen and acknowledged. After its restart its disk may be an old one, so what it shows proves nothing.
Every replica is fenced, although every process runs. Abandoning two witnesses does not help, since [each holder lacks the other's entry](../open-bugs/rival-tails-stop-a-muster.md).

## The fix

An operator states that no witness's disk has gone back, [without giving any witness up](old-and-empty-witnesses.md#the-fix). Two named disks are then a quorum, and the third witness decides.

The test used to expect a commit with no operator. That would be unsafe, since the same messages come from a third witness that chose one mark and then got an old disk. It now demands the refusal first.
