# The sound nodes ran out of memory when a follower's disk hung

Subject: Disks and memory

- **Outcome:** Fixed.
- **Test:** `an_entry_holds_no_more_memory_than_its_length` in the ledger's tests, and `hung_disk::a_node_whose_log_hangs_stops_and_says_why` on real processes.
- **Cost:** A node exits when one write to its log has hung for 30 s, so a stall of shared storage that lasts as long restarts every node on it. An entry may be copied once more when it is made.

## How it showed

One node's syncs hung under a load of wide mints. An independent reviewer saw the two sound nodes grow from 125 to 361 MiB in two minutes, and answer `ledger_full`.

## The cause

A leader caches the entries that a follower lacks, up to 8 MiB by their length. But an entry kept the capacity of its estimated size, which was twenty times its length
for these payments. The hung node also queued entries for its disk without a bound, and counted as up, so nothing repaired its replicas.

## The fix

An entry gives back its spare capacity. A node whose log has hung for 30 s exits and says why, as it does when a sync fails. It counts that time in windows of
measurement, so a pause of the whole process does not count. A hang of a checkpoint's or the history's write alone does not end the node.
With the same load, the hung node now exits, and the sound ones were at about 100 to 125 MiB after eight minutes.

## Review

An independent reviewer read the rule for exiting, and ran nothing. A pause of the process counts as one window, however long it is. A frozen file system or a stall of shared storage does count, and
ends every node on it, as the cost above says. The exit status is 1, after which the systemd unit restarts the node without limit.

We count that as a cost and not as a new bug. A node may stop if its own disk fails, and a disk that finishes no write for 30 s has failed, whoever shares it. No node on it could ack a payment meanwhile.
The restart is an ordinary one, so with another replica down it can [stall a shard](restart-stall.md).
