# A rotation's file was never restored, so a restore could revive a stolen key

Subject: Assets, issuers and imports

- **Outcome:** Fixed.
- **Test:** `a_rotation_that_the_stores_lose_or_damage_is_written_again`
- **Cost:** In each round of comparing, the directory's members read one small file for each rotation from each store.

## How it showed

We found it by listing who reads the folder `issuers`. The test then deleted the file from one store, and gave up waiting for it.

## The cause

The comparison and the scrub each name the folders that they cover, and neither named the new one. So a file that one store had lost stayed lost, with no alarm. A restore learns of rotations by listing that
folder, and cannot tell that the last is missing. From that store alone, it would have let the old issuer mint again.

## The fix

The directory has every rotation, so its members check each store's files against it, and write again those that are absent or damaged. Comparing the stores would not have helped a single store, or two that both lose the file.

A file that is lost after the last round was [a further bug](restore-misses-the-last-rotation.md).
