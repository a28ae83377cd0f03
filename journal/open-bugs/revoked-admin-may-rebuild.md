# A revoked admin can declare nodes lost at a node that has missed the revocation

- **Outcome:** Not fixed.
- **Test:** `a_node_that_missed_a_revocation_takes_no_rebuild_from_that_admin_and_loses_no_member_by_it`, in the cluster tests, one of whose assertions is expected to fail.
- **Cost:** None.
- **Still open:** A node that has missed a revocation, and hears of it from no other, takes `tollgate node rebuild` from that admin. Its own replicas lack the revocation, so they rebuild nothing. The token learns which nodes are silent.

## The cause

[A rebuild](../decisions/rebuilding-a-shard.md) is needed just when no shard and no majority of the directory can confirm a token, so its route goes by the node's own keyring. P16 promises that a revoked token gets nothing, and no document named this exception.

## What it can do

`revoke` returns only once every shard and the directory have logged it. A replica without that entry cannot seal, and does not disturb partners that are only cut off from it.

By reading, one case is worse: a node that was cut off after its replica of a shard had synced the revocation, and before its keyring had it, while that shard logged nothing more. That replica would go on alone. The shard would then refuse payments until it had a second one, and lose none.

## What would end it

The command could demand a signature by `ca.key`, as retirement does, and as [`witness abandon`](revoked-admin-beside-old-disks.md) should.
