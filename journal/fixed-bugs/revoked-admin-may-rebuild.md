# A revoked admin can declare nodes lost at a node that has missed the revocation

Subject: Tokens and security

- **Outcome:** Fixed.
- **Test:** `a_node_that_missed_a_revocation_takes_no_rebuild_from_that_admin_and_loses_no_member_by_it`, in the cluster tests.
- **Cost:** `node rebuild` needs `ca.key`.

## The cause

[A rebuild](../decisions/rebuilding-a-shard.md) is needed just when no shard and no majority of the directory can confirm a token, so its route went by the node's own keyring. P16 promises that a revoked token gets nothing, and no document named this exception.

## What it could do

`revoke` returns only once every shard and the directory have logged it. A replica without that entry cannot seal, and does not disturb partners that are only cut off from it.

By reading, one case is worse: a node that was cut off after its replica of a shard had synced the revocation, and before its keyring had it, while that shard logged nothing more. That replica would go on alone. The shard would then refuse payments until it had a second one, and lose none.

## The fix

The command demands [a signature by `ca.key`](../fixed-bugs/revoked-admin-beside-old-disks.md#the-last-resorts).
