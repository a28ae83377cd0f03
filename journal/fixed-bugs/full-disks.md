# A stalled shard, or a repair, filled the disks of sound nodes until they exited

Subject: Disks and memory

- **Outcome:** Fixed.
- **Test:** `a_full_disk_refuses_new_payments_although_the_spool_is_short`, `a_repair_gives_no_replica_to_a_node_whose_disk_is_nearly_full`, and the attack `learner-without-room`.
- **Cost:** One replica whose disk is below its reserve makes its shard answer `ledger_full`, whatever has filled that disk. A repair waits if its zone has no node with room.

## How it showed

One shard lost its majority, [so no horizon moved](../fixed-bugs/stalled-shard-stops-horizons.md), and the nodes of another shard exited with "the disk is full". In another run, a repair copied a long spool to a node that was below its reserve, and killed it.

## The cause

The reserve applied only to shards whose spools were spilling. History could use it up, and so could a snapshot.

## The fix

Below the reserve, a node's shards refuse Claims and Commits, and claims still end. The planner gives that node no replica. A new replica abandons its snapshot there, and begins again when there is room.
The exception is a snapshot without which its shard cannot commit, which may use [a part of the reserve](snapshots-use-the-reserve.md).

## Changed tests

`with_no_archive_and_no_disk_payments_are_refused_and_none_is_lost` paid below the reserve until its spool spilled. It now spills first, and restarts the nodes with the large reserve, below which the very next payment must be refused.
It restarts them with a small one to go on. Its other checks are unchanged.

## Review

An independent reviewer read the change, and gave [its exception](snapshots-use-the-reserve.md) a test. One full disk now stops its shards' payments although the other two replicas have room,
so in a cluster of three it stops them all. That gives no wrong answer and matches the rule for memory, but a full node does more harm than a dead one. The runbook now says that stopping it helps.
The changed test is as strict: it still spills, and it now allows no payment at all below the reserve.
