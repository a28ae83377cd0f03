# A revoked admin is served by directory voters on old disks, while no shard answers

- **Outcome:** Partly fixed.
- **Test:** `a_voter_on_an_old_disk_does_not_confirm_a_revoked_token`, in the cluster tests, one of whose assertions is expected to fail.
- **Cost:** `witness abandon` and `node rebuild` need `ca.key`.
- **Still open:** If a majority of the directory's running voters have missed a revocation or forgotten it with their disks, and no shard answers, that token still gets metrics, alarms and the status. It gets no payment, record or credential.

## How it showed

The test was carried over from clusters without witnesses. One voter saves a revocation and gets an old disk, a second has missed it, and the third is down. Every shard is in the same state, so none gives a [lease](../decisions/lease-from-any-shard.md).

The archive used to keep revocations, and that made the old test pass. Without them the revoked admin could list the credentials and run the audit. Those two now need a shard's lease.

## The last resorts

`witness abandon` first went by a majority of voters, and `node rebuild` by no confirmation at all. d00d91b0 then demanded every voter, or a majority that had not restarted. That still failed if every saver had an old disk, and it kept an honest operator from abandoning while a voter was lost.

Both now need a signature by `ca.key`, which no old disk can affect, and that rule is gone. The signature covers the route, the names and a random challenge that the node forgets on use, on a restart and after a minute.
A time in place of the challenge would have rested on clocks, and a client certificate would have needed a second listener. The price is that both requests must reach one node, and that a revoked admin who kept `ca.key` keeps this power.

## What is left

An operator needs alarms exactly when no shard can commit, so those go by the voters alone. With the witnesses down, nothing can tell these nodes from ones that never had a revocation.
With the witnesses up, a voter knows that it lacks an entry, but not which. If it refused every token then, nobody could read that alarm, or end a tie of marks.

It would be narrower if a mark of the directory named the version of its credentials.
