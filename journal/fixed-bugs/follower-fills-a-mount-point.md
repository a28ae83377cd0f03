# A follower whose directory was unmounted wrote to the mount point, with no alarm

Subject: The feed

- **Outcome:** Fixed.
- **Test:** `a_follower_leaves_no_payment_in_the_mount_point_of_its_unmounted_directory`
- **Cost:** Two `stat` calls for each write to a directory, which must be writable at the start.

## How it showed

An independent tester of the libraries' contracts (a model) suspected it from reading. Those payments were hidden once the directory was mounted again, so a restore would have lacked them.

## The cause

Nodes look for `archive.json` around each write, but a follower's store has no such file.

## The fix

The follower creates the empty file `follower` at its start, and a write counts only if that is there before and after. It cannot tell if the directory is unmounted at its start.
