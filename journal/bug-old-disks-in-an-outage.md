# Disks that go back to a moment in an outage of the archive can spend coins twice

- **Outcome:** Not reached.
- **Test:** `disks_that_go_back_to_a_moment_in_an_outage_of_the_archive_are_noticed`, which is expected to fail.
- **Cost:** None.
- **Still open:** No marks are written while every store of the archive is down. If a majority of a shard's disks go back to a moment in that outage before it ends, the payments that only they had acked since then are lost unnoticed, however long ago that moment was.

## How it showed

The independent checker took the archive down, backed up two zones, cut off the third, and later restored the two. They waited for the archive. When it returned, its [marks](bug-old-majority.md) were 25 s old, and the old disks passed them.
The checker counted 14,995 coins spent twice, and 6,558 acked payments lost.

## The cause

This is [the last second](bug-last-second.md), stretched to the length of the outage. The third replica and the archive see the same as if the other two had lost power at the moment of the backup.

## What has been considered

- Refusing marks that are stale would also refuse that power cut, which would then need an operator. Nor does any node know that they are stale, if the third replica was down before the outage began.
- The file in shared memory shows that a disk has gone back, if its machine has not rebooted. Replicas could report that in their answers, and count as old. That would pass the checker's schedule, but not a restore of whole machines.
- Holding each answer until every voter has the entry, or a mark covers it, would close this as it would the last second. A shard that lacks a voter would then answer nothing while the archive is down.

None of these has been built.

[Holding answers](held-answers.md) has a model of a fix for the double spend, which has not been built.
