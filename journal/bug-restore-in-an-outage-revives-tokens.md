# A cluster that is restored while its archive is down takes revoked tokens

- **Outcome:** Partly fixed.
- **Test:** `voters_do_not_outrun_the_first_read_of_the_archive`, in `node`; `a_cluster_that_is_restored_without_its_archive_takes_no_vouch_from_a_revoked_admin`, in the cluster tests, which is expected to fail.
- **Cost:** A node that requires credentials, and starts while no store of the archive answers, takes no payment or command for 3 s.
- **Still open:** If every member of the directory has gone back to before a revocation or has missed it, as after a cold restore, only the archive can know of it. While no store answers, the token then works again, even an admin's. That admin can vouch, accept a loss,
  and issue tokens that stay valid. Keep clients away from a restored cluster until you have repeated its revocations.

## How it showed

An independent reviewer revoked an admin, restored all three disks to before that, and started the nodes with both stores out of reach. The revoked admin's vouches were taken, and it issued a new admin's token.
When the stores returned, the old token was refused, but the new one stayed in the directory.

## The cause

A node counts its credentials as current once it has read the archive's list, [or has heard from every voter](bug-old-voter-confirms-revoked-token.md). The second is meant for one old disk, and proves nothing if all are old.
It also needed no real outage: with stores that came into reach 1.5 s after the nodes' start, the revoked admin did the same.

## The fix

The voters alone now count only once the node has read the archive's list since its own start, or has tried for 3 s.

## What is left

With the archive down, these nodes hold and hear exactly what they would after a restart during an outage, before which nothing was revoked. So they must act alike in both cases. To refuse would mean that a cluster which
restarts in an outage takes no vouch and no command, not even a revocation. It would not be enough either, since a revocation that every voter has saved is acknowledged before the archive has it.
As with [payments](bug-revoked-token-pays.md), this is a choice between two promises, and we did not build the other one.
