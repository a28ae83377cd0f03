# Damaged rows that nobody reads stay damaged for long

- **Outcome:** Not reached.
- **Test:** `rows_that_nobody_reads_are_restored_before_the_other_store_loses_their_file`, which is expected to fail.
- **Cost:** None.
- **Still open:** Damaged rows in one store are found only by a look-up, or by reading files back at 256 KiB a second at each node. If the other store loses that file first, its payments cannot be read back.

## How it showed

The independent checker flipped a bit in a sealed file of one store. Every answer was right, but the file was still damaged about 70 s later.

## The cause

Listings show names and sizes. Beyond its rate, a node checks only a file's index, so a busy ledger grows faster than it is read back.

## The fix

None yet. Only reading finds such damage, so some delay must remain. The rate could follow the size of the archive, so that each file is read whole within a stated time.
