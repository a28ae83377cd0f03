# A revocation is an entry in every shard's log

Subject: Tokens and security

## The problem

A node that had missed a revocation [took payments with the token](../fixed-bugs/revoked-token-pays.md). Payments must outlast the directory, and no start may wait for
it, so such a node cannot simply refuse everybody.

## Options

| option | verdict |
| --- | --- |
| A lease from the directory, or from its witnesses. | Every payment would stop with them. |
| Two witnesses of each trio store the credentials' version, and leaders refuse validators with a lower one. | This was the plan. Its model fails in three steps: one of the two gets an old disk or is replaced. It would need rosters to carry the version over. And a validator that cannot get the new view would lose all its clients. |
| Witnesses store the revoked hashes, and each node holds a lease from any one trio. | Only argued. It would cover every route. But it needs a second protocol for witnesses that restart, have twins or leave, and makes payments depend on clocks. |
| Each shard logs the revocation, and its leader refuses that client. | Chosen. The rule for commits already deals with old disks, twins, spares and changes of trio. |

## The rule

Requests already name their client to the shards, for fair queues. `revoke` sends a `Revoke` to each range of its map. The reply names the end of the shard's range at
that entry, and the next one goes to the prefix after that. A split copies the set. A leader refuses what begins work, and takes what ends it, so no claim is left behind.

A client's ID has only 32 bits of the token's hash. So a new token is drawn again if its ID is one that the view has or has revoked.

`revoke` also waits out the 5 s for which a node believes the directory's voters. Whole payments and the feed need that lease.

The model is `witness-model/src/revocation.rs`. With logs of four entries it has 1,083,365 states and no harm. Each of its three rules is needed. The test searches logs of three.

## The price

`revoke` takes 5 s, and reports an error while any shard is down. The token is by then refused at every node that is in touch. Each request costs its leader a look-up in a set
that is usually empty, which was not timed. Each revoked token takes four bytes in every shard for good.

## What is left

- Statuses, metrics and alarms were left open to the token, until [nodes took their lease from these logs](lease-from-any-shard.md).
- The simulator sends no `Revoke`.
