# A cluster that is restored while its archive is down takes revoked tokens

Subject: Tokens and security

- **Outcome:** Fixed by [witnesses](../../docs/replication.md). A directory that has gone back confirms nothing, and a restore makes new tokens.
- **Test:** On real processes, `nodes_that_all_go_back_while_the_archive_is_down_do_nothing_for_a_revoked_admin`.

The rest of this entry describes clusters without witnesses, which 064f1c65 was the last to have.

- **Outcome then:** Partly fixed.
- **Test then:** `voters_do_not_outrun_the_first_read_of_the_archive`, in `node`. In the cluster tests, `a_cluster_that_is_restored_without_its_archive_issues_no_token_for_a_revoked_admin`,
  `a_replaced_store_does_not_stand_in_for_the_one_that_has_a_revocation`,
  and `a_cluster_that_is_restored_without_its_archive_takes_no_vouch_from_a_revoked_admin`, which is expected to fail.
- **Cost:** A node that requires credentials, and starts while no store of the archive answers, takes no payment or command for 3 s. It issues no token until a store that it has used before has answered, or every store, unless `trust_saved_credentials` is set.
  Until then it also takes no vouch while a member of the directory is silent, as if no store had answered.
- **What was open:** If every member of the directory has gone back to before a revocation or has missed it, as after a cold restore, only the archive can know of it. While no store that has the revocation answers, the token then works again, even an admin's. That admin can vouch, accept a loss,
  remove nodes, change settings and revoke other tokens. It cannot issue one through a node that has started in the outage, unless that node has a new disk and an empty replacement of a store answers it first. Such a node goes on taking the token after the outage, until it or a member of the directory restarts. Keep clients away from a restored cluster until you have repeated its revocations.

## How it showed

An independent reviewer revoked an admin, restored all three disks to before that, and started the nodes with both stores out of reach. The revoked admin's vouches were taken, and it issued a new admin's token.
When the stores returned, the old token was refused, but the new one stayed in the directory.

## The cause

A node counts its credentials as current once it has read the archive's list, [or has heard from every voter](../fixed-bugs/old-voter-confirms-revoked-token.md). The second is meant for one old disk, and proves nothing if all are old.
It also needed no real outage: with stores that came into reach 1.5 s after the nodes' start, the revoked admin did the same.

## The fix

The voters alone now count only once the node has read the archive's list since its own start, or has tried for 3 s.

A node also issues no token until it has read that list since its start. It waits up to 8 s, judges the admin's token again, and otherwise answers 503 `archive_unavailable`. So the revoked admin's access ends with the outage.
A node that has run since before the outage still issues tokens, and so does one with `trust_saved_credentials`. Without this rule, the new test's revoked admin got its token.

## What is left

With the archive down, these nodes hold and hear exactly what they would after a restart during an outage, before which nothing was revoked. So they must act alike in both cases, and whatever they refuse the revoked admin,
they refuse the operator too. A new token can wait. We left the other commands, because each is part of the way out of an outage:

- A revocation must take effect at once.
- After most of its members have rebooted, the directory cannot read its marks, and rejoins only with a vouch that accepts a loss. Until then it takes no revocation.
- Repairs must go on without the archive, and may need a node to be removed or a setting to be changed.

The rule for new tokens has three gaps. A node on a new disk knows no store, so it takes a replacement that is still empty for the archive, and reads again only when a voter starts.
A node that was not restored with the others, and was cut off during the revocation, may have read the list too early. And a revocation that every voter has saved is acknowledged before the archive has it.
As with [payments](../fixed-bugs/revoked-token-pays.md), what is left is a choice between two promises.

## Review

The first review covered the wait of 3 s. A node is not ready until it has read the archive or has tried for that long. So the wait only delays readiness, and changes nothing that a ready node answers.
It does not help a node that has run throughout, missed the revocation, and then meets restored voters: their answers can still arrive before its next read of the archive. A restore therefore stops every node first.
The test that is expected to fail did so for its stated reason in 40 runs of 40, on a machine with over ten times more work than cores.

A second reviewer read the rule for new tokens, and found that an empty replacement of a lost store counted as a read of the list. With the other store late, the revoked admin issued a token. The node would not have read that store afterwards either.
A cold restore begins with such a replacement. Now a node refuses what any store lists, but reads on until a store that it knew has answered, or every store. A new store is also given the revocations before it is believed (`a_new_store_has_the_revocations_before_it_is_believed`, in `archive`).
The cluster test failed without this.

By reading, the rule guards only the `POST` of `/v1/admin/credentials`, inside the check of the admin's token. A cluster that discards payments counts as having read the list, and one store is enough where there is no other.
The read writes nothing and needs no other node, so an `issue` just after a start is refused only if the stores are silent for 8 s. `init` and `up` issue no token through a node.

A third reviewer read that change, and found no start that it stalls. Readiness still waits for at most 3 s, a request to a store ends within 30 s, and the read is repeated. If every store is replaced, their answers together count.
The reviewer confirmed the gap on a new disk by reading, and it has no test. `KnownStores::is_new` says no there until a peer says otherwise, which can be after the first read. The line for operators did not say that the token then outlasts the outage at that node, and now does.
