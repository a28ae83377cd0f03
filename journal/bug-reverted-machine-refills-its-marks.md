# A machine that is reverted with its memory hides the loss of its marks

- **Outcome:** Not reached.
- **Test:** `a_machine_that_is_reverted_with_its_memory_does_not_hide_the_loss_of_its_marks`, which is expected to fail.
- **Cost:** None.
- **Still open:** If every store loses a node's marks and its machine is also reverted with its memory, it writes its old marks again, and the loss is not reported. If a majority of a shard and their marks go back like that, acked payments can be lost unnoticed.

## The cause

A process that has run since before [the loss](bug-restore-without-marks.md) trusts its memory to have all that it has written. It fills the folder again, and lowers its entry in the register.

## A fix to try

A process whose previous file is not in the listing should read its entry in the register. If that is beyond its own sequence, it has gone back in time. It should delete what it has just written, and exit as a superseded process does, so that a new start waits as usual.
Rounds need that check too, since one may write and pass before the regular write has looked.
