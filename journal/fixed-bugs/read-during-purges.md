# A read that raced with two purges marked a sound disk as damaged

Subject: Disks and memory

- **Outcome:** Fixed.
- **Test:** `a_read_that_races_with_purges_is_not_taken_for_damage`.
- **Cost:** None.

## How it showed

An independent reviewer read old entries from many threads while purges moved them, and got "Corruption: file seqno out of range". The directory was then marked as damaged.

## The cause

A purge may delete a file between the engine's look-up of an entry and its read. We tried once more, and a second purge could do the same.

## The fix

A read counts as failed only if no file was deleted while it ran, and is otherwise tried again. Besides, a running node no longer condemns its disk: its next start reads everything, and drops nothing if all is sound.

## Review

An independent reviewer read the fix, and found nothing. They did not run the test without it.
