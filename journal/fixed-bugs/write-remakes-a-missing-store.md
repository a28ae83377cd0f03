# A write made a missing store's folder anew

Subject: The archive

- **Found by:** an independent tester (a model), on real processes.
- **Outcome:** Fixed.
- **Test:** `a_write_leaves_nothing_in_place_of_a_store_that_has_gone`.
- **Cost:** One more `stat` for each write to a directory, and one for each new folder. The syncs are the same. We did not time it.

## How it showed

Under load, a store's folder was moved away for a second, eight times. Nodes made it anew, and wrote 116 to 225 files there. Nothing was lost, since the true store was repaired from the other.

## The cause

`object_store` makes every folder that a file lacks. A write checks the manifest first, but the store can go between the two, and a seal checks only once for all its files.

## The fix

All writes to a directory go through `directory_writes.rs`, as large ones already went round the library. It makes folders one at a time, and never the root.
That alone would still fill a mount point, which exists. So an opened archive makes a folder only while the root has its manifest.

A first version named its files through `tempfile`, which makes system calls without libc. The test of a follower's full store injects its fault in libc, and so failed. Files now get their names by `link` and `rename`, as the library's did.
