# A revoked admin was served by directory voters on old disks, while no shard answered

Subject: Tokens and security

- **Outcome:** Fixed.
- **Test:** `a_voter_on_an_old_disk_does_not_confirm_a_revoked_token`, in the cluster tests.
- **Cost:** If most of the directory's voters restart while no shard can commit, commands need `ca.key` and scrapes fail until one can.

## How it showed

The test was carried over from clusters without witnesses. One voter saves a revocation and gets an old disk, a second has missed it, and the third is down. Every shard is in the same state, so none gives a [lease](../decisions/lease-from-any-shard.md).

The archive used to keep revocations, and that made the old test pass. Without them the revoked admin could list the credentials and run the audit. Those two now need a shard's lease.

## The last resorts

`witness abandon` first went by a majority of voters, and `node rebuild` by no confirmation at all. d00d91b0 then demanded every voter, or a majority that had not restarted. That still failed if every saver had an old disk, and it kept an honest operator from abandoning while a voter was lost.

Both now need a signature by `ca.key`, which no old disk can affect, and that rule is gone. The signature covers the route, the names and a random challenge that the node forgets on use, on a restart and after a minute.
A time in place of the challenge would have rested on clocks, and a client certificate would have needed a second listener. The price is that both requests must reach one node, and that a revoked admin who kept `ca.key` keeps this power.

## The fix

A voter's word now counts only if it has held a lease since it started, and knows the same revocations as the node that asks. That lease told it of all that its disk may have forgotten.
For this, `revoke` has the voters save the revocation after the shards have logged it, where it used to be before.

An operator needs alarms exactly when no shard can commit. So the refusal carries a challenge, and the request is taken with a signature by `ca.key`.

Having only a fenced voter refuse would have passed the test too. But with the witnesses down no voter is fenced, so the leak would have stayed.

## What is left

A voter that is reverted with its memory still believes its earlier lease. Only refusing every scrape in every outage would cover that, and alerts would then go blind when they are most needed.

## Changed tests

The cluster tests' own admin now has `ca.key`, as the command line does. The revoked admin has none.
