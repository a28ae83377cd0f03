# A revoked admin is served by directory voters on old disks, while no shard answers

- **Outcome:** Partly fixed.
- **Test:** `a_voter_on_an_old_disk_does_not_confirm_a_revoked_token`, in the cluster tests, one of whose assertions is expected to fail.
- **Cost:** None.
- **Still open:** If a majority of the directory's running voters have missed a revocation or forgotten it with their disks, and no shard answers, that token still gets metrics, alarms and the status. An admin's can also run `witness abandon`, if all voters answer and every one that saved the revocation has an old disk. It gets no payment, record or credential.

## How it showed

The test was carried over from clusters without witnesses. One voter saves a revocation and gets an old disk, a second has missed it, and the third is down. Every shard is in the same state, so none gives a [lease](../decisions/lease-from-any-shard.md).

The archive used to keep revocations, and that made the old test pass. Without them the revoked admin could list the credentials and run the audit. Those two now need a shard's lease.

## What is left

An operator needs alarms and `witness abandon` exactly when no shard can commit, so those go by the voters alone. With the witnesses down, nothing can tell these nodes from ones that never had a revocation.
With the witnesses up, a voter knows that it lacks an entry, but not which. If it refused every token then, nobody could read that alarm, or end a tie of marks.

Two things would narrow it. A mark of the directory could name the version of its credentials. And `witness abandon` could demand a signature by `ca.key`, as retirement does.
