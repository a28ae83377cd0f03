# A hung process and its stand-in could both exit

Subject: Replication, splits and moves

- **Outcome:** Fixed, if the hung process reaches one of its other groups within 2 s. [The other case](both-twins-exit-after-a-cut.md) is still open.
- **Test:** `a_hung_process_does_not_take_its_stand_in_with_it`.
- **Cost:** A replica that a message creates, or that learns of a higher start of its node, begins to rejoin a tick or two later. It is up to 2 s later if no other group of its lane has a majority.

## The cause

Each group orders the starts of its members by itself. A hung process that woke could rejoin a new shard, and so outrank its stand-in there, just before it heard that it was superseded in the older ones.

## The fix

Such a replica first stays silent, while the replicas of its lane that have rejoined ask their voters once more. It goes on when one group's majority has answered. A voter that knows of the stand-in says so, and the hung process exits alone.

## Attempts that failed

At first a tombstone's answer counted. It keeps no table of starts, and the test still failed.

## Review

An independent reviewer read it, and found nothing. The silence is bounded even if further groups join the check, and its requests cannot put the disk of a replica that has rejoined in doubt.
