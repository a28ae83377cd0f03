# A removal counted on a shard that contradicted the archive

Subject: Replication, splits and moves

- **Outcome:** Fixed.
- **Test:** `a_node_is_not_removed_on_the_word_of_partners_that_contradict_the_archive`.
- **Cost:** While a shard has `archive_mismatch`, none of its nodes is replaced, and removing one needs `--accept-loss`.

## How it showed

An independent reviewer put old disks in all three nodes and deleted the marks. Every shard found the archive ahead of it, and refused everything. One node was then stopped, and its removal succeeded with no warning.
The runbook's cure for that alarm is to start the nodes on their newest disks, which a removed node can never do.

## The cause

Such a shard keeps its leader and its replicas stay current, so [the rule for giving up a disk](remove-destroys-shards.md) saw a serving majority.

## The fix

A replica that knows that it contradicts the archive reports that it is not dependable. Until its first upload has shown that, it still counts.

## Review

An independent reviewer read the change, and found no fault. Only the rule for giving up a disk reads the flag, so the change can only make a removal wait or be refused.
