# A start made a new log file although others were free

Subject: Disks and memory

- **Outcome:** Fixed.
- **Found by:** an independent reviewer of the log (a model), by reading.
- **Test:** `a_start_needs_no_room_while_the_log_has_a_free_file`.
- **Cost:** None.

## How it showed

Fifty starts made eight files, where two would do. On a full disk, a start that makes one stops.

## The cause

A start makes one write, and learned which files were free only after it. If the last file was full, that write needed new blocks.

## The fix

A start on a sound log first finds the free files. A damaged log is kept whole for the operator, so a start on one still needs room.
