# A restore missed a rotation of which no trace was left

Subject: Assets, issuers and imports

- **Outcome:** Fixed, in format 26.
- **Test:** `a_restore_notices_a_rotation_that_has_left_no_trace`, which was expected to fail.
- **Cost:** A rotation takes up to 2 s longer while a witness is silent.

## The cause

This was left of [a larger bug](restore-misses-the-last-rotation.md). If every store lost both files of the last rotation before the new issuer had signed a payment, the archive was that of a ledger with no such rotation.
A restore then let the replaced issuer mint again.

## The fix

A second reader (a model) proposed it. Once every store has a rotation, and before the new issuer starts, the witnesses are told its number. Nodes also begin each channel with it, which covers silent and new witnesses, and rotations from before the upgrade.
`plan` asks the witnesses, reads their copies in the stores, and refuses if the archive has fewer rotations.

A restore from a backup of the archive that is older than the rotation, with no witness left, has nothing to go by. It needs `--nothing-else-survives`, and loses all that came after the backup.
