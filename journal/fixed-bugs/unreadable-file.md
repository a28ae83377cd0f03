# A file that a store could list but not read was never repaired

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `archive/rotten_files.rs`.
- **Cost:** A failed read of a permanent file takes a listing and a second read.

## How it showed

MinIO answers 503 for an object whose bits have flipped. Nodes took every failed read for an outage, so the file stayed with one copy, and no alarm rose.

## The fix

We first meant to add the case to the repair alone. But look-ups, the walk, the scrub and exports each sort errors into outages and damage. So the store itself now decides: a permanent file
is damaged if it fails before and after a listing of its folder that works. That covers `EIO` from a file system too. An overloaded store can fool the rule. The file is then replaced by a checked copy of itself.

The first rule left out the scrub's own record, so one flipped bit there kept a node from scrubbing anything. A witness's copy of its marks stays outside the rule, since a wrong verdict could replace newer marks.

On a real MinIO, we flipped one bit in each of three segments of 160 to 770 kB. Each then got 503, and all were sound again within 6 s.
