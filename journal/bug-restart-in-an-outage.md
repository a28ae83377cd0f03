# After a restart while every store is down, a shard answers nothing

- **Outcome:** Not reached.
- **Test:** `a_cluster_that_restarts_without_a_reboot_does_not_wait_for_its_archive_to_rejoin`, whose first payment is expected to fail. It also shows that the wait ends by itself. `a_shard_goes_on_after_a_follower_has_restarted_in_an_outage`, which is expected to fail too, shows it on bare Raft groups.
- **Cost:** None beyond that of [held answers](held-answers.md#the-price).
- **Still open:** If a voter restarts while every store of the archive is down, the shard takes no payment until one store is back, even with every voter up. No answer is false.

## How it showed

That test restarted every node with no store, and then paid. It passed until answers were held.

## The cause

A leader needs one round in its term, and another after each voter's new start, before it may answer without the archive. A new start may be the stand-in of a process that only hangs, and nobody can tell that from a restart.
Without the round, `a_twin_beside_an_old_disk_loses_no_answer` loses an answered payment. We keep the wait, since that is worse.
[The review's third proof](held-answers-review.md#what-cannot-be-had) shows that it must stay wherever the earlier process may still exist. [Elections](bug-elections-in-an-outage.md) are a case of their own.

## A fix to try

The file in shared memory that [proves a disk current](../docs/replication.md#marks-when-a-majority-may-have-forgotten) might also show that the earlier process has ended. That would cover a restart without a reboot. It is not modelled.
