# A join replaced a node that was up, or that a shard needed

Subject: Replication, splits and moves

- **Outcome:** Fixed.
- **Test:** `a_join_does_not_replace_a_node_that_is_up`, `an_empty_disk_replaces_no_node_that_a_shard_needs` and `removing_the_stand_ins_lets_the_true_disks_return`
  in the directory's tests, and `a_node_does_not_join_from_a_data_directory_that_is_in_use` in the cluster's.
- **Cost:** A node that comes back empty joins only after its old ID has been silent for 4 s. It gets no replicas while any shard needs the old disk, so if a shard
  has lost its majority for good, it stays empty until the old ID is removed with `--accept-loss`.

## How it showed

Two new machines were started with the settings and certificates of running nodes. Both were replaced, and after a restart they never dialled each other, so the
directory had no majority. A node also joined before it had locked its data directory.

## The cause

A join replaced whoever had the address that the newcomer stated, at once, and nodes forgot the address of a replaced one.

## The fix

A join is refused until the old node is down, and replaces nobody itself. The directory replaces a silent ID once another runs in its place and
[the rule](../decisions/moves-and-repairs.md#in-detail-giving-up-a-disk) allows it. A replaced node is dialled for as long as it has replicas. The data directory is locked before the join.

## Attempts that failed

At first the newcomer was an ordinary node while it waited. Two machines that had started without their disks were then given replicas of healthy shards,
and those lost their majority when the true disks were mounted again. So a newcomer now gets nothing until its predecessor is replaced.

The rule first demanded that replicas report exactly the membership in the view. The simulator then found a disk that was never replaced, because the view of a
new shard can be a guess that differs in a detail. The rule now goes by the leader's membership.

## Review

An independent reviewer looked for a join that waits for ever, by reading. A newcomer stays empty only while a shard needs the old ID, and the runbook gives the way out.
