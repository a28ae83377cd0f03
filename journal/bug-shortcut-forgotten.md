# Two voters that forget an answer which every voter had can spend a coin twice

- **Outcome:** Tried and failed.
- **Test:** `two_voters_that_forget_an_answer_which_took_the_shortcut_are_noticed` and `a_shard_whose_machines_are_all_reverted_releases_no_rival_of_a_marked_entry`, which are expected to fail.
- **Cost:** None.
- **Still open:** A payment that every voter has stored is acked up to a second before the archive has a mark for it, or longer in an outage. If two voters go back to a moment in that time and are vouched for while the third is silent, or if all three go back, it is lost unnoticed. So it can be if a reverted machine meets an old disk. Machines that are reverted together with their memory can lose a payment of any age, if no voter is left that has it.

## The cause

[Held answers](held-answers.md) take a shortcut when every voter has the entry, and leave no mark. That is safe while one voter remembers and is asked. A vouch is the operator's word that the silent voter need not be asked.

A leader that has the shortcut reads no marks either. If the machines are reverted with their memory, nobody rejoins, and so even a payment that the marks have long covered gets a rival.
They see just what they would if the archive had failed at the moment of the snapshot, so no rule that answers in an outage can tell.

## Attempts that failed

In the model, we tried asking for a partner that has itself rejoined, and recording each start in the archive. Both failed. What the restarted voters and the archive see is the same as after a power cut just before the payment.

## A fix to try

Without the shortcut, the model finds no wrong answer. Every batch would then wait for the archive, and no payment would go on in any outage of it.
A cheaper rule has closed [the twin beside an old disk](bug-twin-beside-an-old-disk.md).
