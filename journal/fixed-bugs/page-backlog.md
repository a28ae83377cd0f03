# Spool pages waited for the disk in a queue with no bound

Subject: Disks and memory

- **Outcome:** Fixed.
- **Test:** `pages_that_the_disk_cannot_keep_up_with_take_only_so_much_memory`.
- **Cost:** While more than 32 MiB of pages wait, shards that spill refuse payments with `ledger_full`. At 128 MiB a lane waits for the disk.

## How it showed

With the archive away and syncs of 50 ms, an independent reviewer saw nodes grow to 650 MiB in 40 s under a limit of 512 MiB. A restart then took 858 MiB.

## The cause

Each page takes two syncs, and nothing slowed a shard that made pages faster than that. A replay makes them faster than any disk takes them.

## The fix

Storage counts the bytes of the pages that wait. A long backlog counts as a full disk, so leaders refuse new payments. A full one blocks whoever adds a page, which paces a replay and a follower that catches up.

## Review

An independent reviewer read the code for deadlocks, and found none: the thread that writes pages never waits for a lane. The exit after a hung write runs on a thread of its own, so a waiting lane does not delay it. It watches only the log,
so if only the pages' writes hang, the lane waits and the node does not exit.
