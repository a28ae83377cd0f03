# A store that loses a dead node's marks does not get them back

- **Outcome:** Not reached.
- **Test:** `a_store_that_has_lost_the_marks_of_a_dead_node_does_not_answer_without_them`, which is expected to fail.
- **Cost:** None.
- **Still open:** If one store of the archive loses the marks of a node that is down, nothing restores them. A node with an empty data directory also believes a replaced store before it has been given its marks.
  If the other store is down or slow as well, a shard whose disks have gone back can then serve without acked payments.

## How it showed

An independent reviewer found both cases by reading [the fix for replaced stores](bug-marks-not-copied.md). The test shows the first, as far as the missing mark. Nobody has taken it on to a wrong answer.

## The cause

Only a node itself writes its marks. The comparison of the stores copies permanent files, and files of marks are not among those.

## A fix to try

Have the comparison copy marks as vetting does, and have a read fail in a store that has no file for a member that has ever written one.
