# A node that came back after the directory had moved never found it

Subject: Replication, splits and moves

- **Outcome:** Fixed.
- **Test:** `a_node_finds_a_directory_whose_leader_joined_while_it_was_down` and `a_node_that_has_heard_from_nobody_is_not_ready`, in the cluster tests.
- **Cost:** A node that does not hear from the directory makes up to three calls a second. One that has reached no other node since its start is not ready.

## How it showed

While one node was down, the disks of the directory's members were replaced, one at a time. The node came back and called itself ready, but the cluster went on taking it for dead, and it never heard of a revocation.

## The cause

Addresses come from the directory. The node was told which ID led the directory, but it had no address for that ID, and nobody had a reason to dial it.

## The fix

While a lane hears nothing from the directory, its node calls one member, one seed and one newcomer that has dialled it each second, in turn, and takes any view that is newer than its own. A call needs no ID, so it also reaches a node whose disk has been replaced.
Readiness waits for the directory or for one such answer. It does not insist on the directory, since a load balancer would then remove every node that restarts while that is down.

The simulator now drops a message whose sender lacks the address, and makes the same calls. It showed at once that the first fix, which asked only members and seeds, was not enough:
in seed 68 of `old-view`, the only live node that the survivor knew of was a newcomer which led its shard.

## Changed tests

The attack `departed-directory` found the directory through an ID alone, which no real node can do. Its script and limit are unchanged, but it now passes through a seed.
The simulator takes the seeds to be up to date, except in `old-view` and `old-tombstone`, which have none.

## Review

An independent reviewer read the fix, and found that [a view from a lost history could spread](reused-view-versions.md). That is fixed.

`departed-directory` is weaker than it was, but its old form relied on a message that no real node could send. Only `old-view` and `old-tombstone` now test a search without seeds.
A node that knows no live member, has no live seed and is dialled by nobody stays unready until its `seeds` are corrected. The mesh's test only gained an assertion.

A second independent reviewer does not count that as a bug, and added no test. Such a node has no address that works, and it rightly says that it is not ready.
