# A member of the directory on an old disk can confirm a revoked token

- **Outcome:** Not reached.
- **Test:** `a_voter_on_an_old_disk_does_not_confirm_a_revoked_token`, in the cluster tests, which is expected to fail.
- **Cost:** None.
- **Still open:** If one of the directory's three members missed a revocation, and a second comes back on a disk from before it, the two confirm each other's credentials. Until the third answers, they take a vouch from the revoked token, and show it payments.

## How it showed

In the test, one node is down during a revocation. All stop, and it starts again beside a second node whose disk has been rolled back. The revoked admin's vouch is taken.

## The cause

[A revocation is saved by a majority, and a node asks a majority.](bug-revoked-admin.md) The one member in both has forgotten it.

Counting only members that have rejoined would close this. But a directory that has lost a member for good could then not be vouched for without `trust_saved_credentials`.
Asking the archive's marks might tell the two cases apart. Neither has been built.
