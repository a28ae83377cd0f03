# One flipped bit in the structure of the log cost a node all its replicas

Subject: Disks and memory

- **Outcome:** Fixed. [Larger damage there](shared-files-cost-every-replica.md) is met by rebuilding the log.
- **Test:** `a_flipped_bit_in_the_structure_of_the_log_is_corrected`.
- **Cost:** A start reads the log's files once more. The time for that was not measured.

## How it showed

The independent checker flipped one bit in the log of each of four nodes. One bit hit a write's own record, so that node set all its data aside and joined anew.

## The cause

`raft-engine` reads no further than a write whose header or record is damaged.

## The fix

Before the engine opens the log, a start walks through its writes. If a CRC is wrong in the way that one flipped bit would make it, the start logs an error and corrects that bit. That covers each write's header and
record, and the entries of an older file's last write. It does not cover the first 69 bytes of a file, or the log's very last write, which may be torn.

The checker's run now keeps every promise. Three of its four bits were corrected, and the fourth cost one replica.

## Changed tests

- The cluster test `a_flipped_bit_in_the_newest_log_file_is_damage` is now `a_changed_byte_in_the_newest_log_file_is_damage`. It inverts the whole byte, and demands the same.
- The test of the open bug zeroes seven bytes, where it flipped one bit.

## Review

A second independent reviewer read the fix, and found no fault that loses data unreported. A torn write is the last in its file and is left alone. Entries are masked, so a client cannot steer a correction.
A failed read ends the start, and a correction is one byte that the next start would make again after a power cut.

They noted two limits. The last write of the rewrite queue is left alone too, and on a quiet node it stays the last for a long time. And a start now reads whole files, so an unreadable sector stops it even among entries that nobody needs.

Both changed tests are as strict as before: each keeps its assertions, with damage that is too large to correct.
