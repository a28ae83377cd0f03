# A restore misses a rotation of which no trace is left

- **Outcome:** Partly fixed.
- **Test:** `a_restore_notices_a_rotation_that_has_left_no_trace`, which is expected to fail.
- **Cost:** None.
- **Still open:** If every surviving store loses both files of the last rotation, and the new issuer has signed no payment, a restore lets the replaced issuer mint again.

## The cause

This is what is left of [a larger bug](../fixed-bugs/restore-misses-the-last-rotation.md). Such a store is the same as that of a ledger with no rotation. The witnesses' marks could carry the rotation's number, which takes a new format.

## A second reader (a model)

A fix is left to try: witnesses record each rotation as they do a removal, and a plan refuses a lower number.
