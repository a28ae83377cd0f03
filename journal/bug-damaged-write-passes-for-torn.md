# After a power cut, a last write that is damaged in both places passes for a torn one

- **Outcome:** Not reached.
- **Test:** In `tollgate-storage`, `a_last_write_that_is_damaged_in_both_places_after_a_power_cut_does_not_pass_for_a_torn_one`, which is expected to fail.
- **Cost:** None.
- **Still open:** If a power cut is followed by damage to both the log's last write and its copy, the node starts without that write and counts no doubt. It is then like a disk that is one write too old, and may have forgotten a vote or an acknowledged entry.

## The cause

A write is acknowledged once the log and the copy are synced. The file `synced` is not synced with them, so a power cut may set it back. If both places are then damaged, the disk holds just what a cut in the middle of that write could have left.
No start can tell the two apart from these files.

## A fix to try

Either sync a third record after those two and before the acknowledgement, which puts a second sync in a row into every write. Or count a doubt whenever the last write is torn in both places.
An ordinary power cut under load could then put every disk of a shard in doubt, and a stalled shard would need a vouch that accepts a loss. We have built neither.
