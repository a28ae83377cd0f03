# A reader that was up to date waited 30 s for a hung archive

Subject: The feed

- **Outcome:** Fixed.
- **Test:** `a_reader_that_is_up_to_date_does_not_wait_for_a_hung_archive_once_its_shards_are_back`.
- **Cost:** A stream that has found no replica, and waits for the archive, asks the shard again twice a second.

## How it showed

The reproduction of [the hung mount](hung-mount.md) passed, but in both of two runs on a busy machine one payment reached the reader about 20 s late. The reader was told that the archive is slow, although
[a reader that is up to date needs no archive](../../docs/feed.md).

## The cause

A stream that found no leader for a moment, as during a handover, looked in the archive instead. It then waited out that call's 30 s, although the shard was back long before.

## The fix

Such a stream goes on asking the shard while it waits, and gives up on the archive once a spool has its place. It still waits for the archive if the spool has been trimmed.

## Review

An independent reviewer read the fix and found no fault. The second look at the shard uses a reader of its own and discards what it finds, and the abandoned read of the archive has moved no place, so no record is skipped or repeated.
If the shard is away for over 20 s, the call still ends with `unavailable` as the shard returns, and the reader has to call again.
