# After a restore as root, nodes that ran as `tollgate` could not archive

Subject: The archive

- **Found by:** an independent tester (a model), on real processes.
- **Outcome:** Fixed.
- **Test:** `whoever_may_write_in_a_store_may_write_in_all_that_is_added_to_it`.
- **Cost:** One `fstat` for each write to a directory. A `chown` or `chmod` follows only if the file differs from the root.

## How it showed

The stores were directories that the group `tollgate` could write, as the manual says. `restore found` ran as root, and the new cluster archived nothing.

## The cause

The new epoch's folders had root's group and umask. An export, a salvage or an upgrade as root left such folders too.

## The fix

Whatever a write makes in a directory gets the root's group, and the permissions that the group has there. If root makes it, it gets the root's owner too. A file system that refuses this fails no write.
