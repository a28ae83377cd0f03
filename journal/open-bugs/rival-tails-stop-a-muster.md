# Abandoning two witnesses does not help a group that was in an election

- **Outcome:** Not fixed.
- **Test:** `abandoning_helps_a_group_that_was_in_an_election`, in the simulator's `witnessed` tests, which is expected to fail.
- **Cost:** None.
- **Still open:** If two witnesses are lost for good while two voters each hold uncommitted entries that the other lacks, `witness abandon` does not revive that shard. It needs a restore.

## The cause

The last witness may have missed a mark, so a leader must have all that any voter holds. In the test nobody has forgotten anything. The old leader has an entry of its own, and the new one has the first entry of a term that it never sealed.
A replica leaves such a first entry out of its answer, but knows only until its next restart that it never sent it.

## A possible cure

Saving that knowledge would cover the test. It would not cover a leader that has sealed, and whose entries have yet to replace the old leader's. For that, an operator would have to state that no replica has forgotten anything.

## Three designs that we did not build

Each would change a rule of safety. We modelled the third, and the search with an old disk and two abandoned witnesses fails under it.

| design | covers | obstacle |
| --- | --- | --- |
| Save "never sent" with the first entry, and clear it at the seal. The leader marks nothing until that write is synced, which overlaps its followers' syncs. | The test | It leaves the sealed leader's case. |
| Also ignore tails of terms below one that is known to have sealed, since that leader had all that was committed. | Both cases, with no word from an operator | Losing the saved note is harmless today. It would then make an unsealed term pass for sealed, and lose an ack. |
| Leave empty entries at the end of a log out of every answer. | The test, with nothing saved | An empty entry may be committed though no voter knows. Replacing it would stop a learner that has applied it. |

## A fourth, which is left to finish

A leader appends a second empty entry when it has sealed, and marks nothing before a majority has that. A term's first entry is then never committed alone, so a voter may leave it out of its answer, with nothing saved.

- The group's model finds no harm, with two terms, two abandoned witnesses, and a restart or an old disk.
- A prototype of five lines passed this bug's test, and the other 167 `witnessed` tests.
- On disks that sync at fixed moments, every 10 to 2,000 ms, elections took just as long. On real ones the second entry must wait for the first one's sync, so a failover may take one sync more. That is unmeasured, and [slow disks already miss the 10 s](claims-on-slow-machines.md).

It changes every election, and has not been run through the simulator's attacks. It also needs a gate on the format. A leader that has sealed and not yet committed needs one more rule, which is not modelled: a second entry of a term settles the tails of lower terms.
