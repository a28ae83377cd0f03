# `move-disk` run as root left a file that the node could not use

Subject: Operations

- **Outcome:** Fixed.
- **Test:** `move_disk_leaves_a_running_node_alone_and_its_files_to_their_owner`, in the cluster's tests. It checks the owner only when it runs as root.
- **Cost:** None.

## How it showed

After the command, the file `place` belonged to root, and the rest of the data directory to the node's user.

## The cause

The command replaces that file, with the caller's user and umask. It also took no lock.

## The fix

It gives the file to the owner of the node's identity, and refuses a directory that is in use.

## Review

An independent reviewer read the change of owner, but not the lock. If the command is killed between replacing the file and giving it away, it must be run again.
