# Handovers stop a shard while the archive can be read but not written

- **Outcome:** Not reached.
- **Test:** `a_shard_goes_on_once_its_voter_is_back_although_the_archive_is_full`, which is expected to fail.
- **Cost:** None.
- **Still open:** If a voter is away for over 20 s while the archive is full or read-only, its shard may answer nothing even once the voter is back, until the archive takes writes again. No answer is false.

## The cause

A stalled leader [hands over](bug-leader-without-archive.md) to a follower whose trial of the archive has passed, and a trial only reads. The successor stalls too, and hands back after 20 s.
A term has then gone by without an answer, so [nobody can inherit the shortcut](bug-elections-in-an-outage.md).

## A fix to try

Let the trial write a file of marks. Undoing the handover would bring back a stall that takes only one zone without the archive and one voter down.
