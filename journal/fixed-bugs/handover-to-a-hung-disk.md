# A leader without the archive kept choosing a successor whose disk hung

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_leader_without_the_archive_passes_over_a_voter_whose_disk_hangs`.
- **Cost:** None.

## The cause

The [handover](leader-without-archive.md) went to the first voter that reached every store and lagged by at most 64 entries. One with a hung disk passed both checks, and never got the whole log, so each transfer timed out.
The shard answered nothing, although its third voter could have led.

## The fix

The leader chooses the voter that has stored the most. A disk may also hang while the log is idle, so the voter that it tried last comes after the others.

## Review

An independent reviewer read the change, and found no fault. It bears only on who is offered the leadership. The test lost only its marker.
