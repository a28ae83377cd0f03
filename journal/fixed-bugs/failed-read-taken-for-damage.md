# One read or `stat` that failed during a start cut or erased a sound log

Subject: Disks and memory

- **Outcome:** Fixed.
- **Test:** `no_failed_read_or_stat_of_a_start_costs_any_data` and `a_failed_read_does_not_change_the_name_of_the_machine`.
- **Cost:** A node whose disk keeps failing a read now exits at every start, until an operator replaces the disk.

## How it showed

An independent reviewer made each read and `stat` of a start fail in turn. After 12 of 213 such failures the node discarded a sound disk. It is now 0 of 194.

## The cause

`raft-engine` takes a failed read for a torn write, and truncates the file there. It takes a file that it cannot `stat` for one that is not there, and creates it again. Our own code used `Path::exists`, which
does the same.

## The fix

The file system that we give the engine notes a failed read, and the files that the engine has not opened. After either it refuses to truncate or create anything, and the start fails with the
error. Storage and the node's data directory use `try_exists`. A failed read of `/etc/machine-id` also fails the start, where it used to make the data look like a copy from another machine.

## Review

An independent reviewer read the fix, and found nothing. The test of the machine's name was read and not run without the fix: the old code skipped every error, so its second assertion could not have held.
