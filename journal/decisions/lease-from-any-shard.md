# A node serves tokens under a lease from any one shard

Subject: Tokens and security

- **Decision:** Once a second, a node reads the revoked clients from one shard. It serves tokens for 5 s from when it asked. `revoke` waits 5 s after the last shard has logged it.
- **Status:** In use.
- **Key figure:** One confirmed read a second for each node, with a reply of 13 bytes.
- **What lost:** A lease from the directory, and judging each status at the shard's leader.

## The problem

[Shards log revocations](revocations-in-shards.md), so a revoked token paid nowhere. But a node that had missed the revocation [still gave it statuses, metrics and alarms](../fixed-bugs/revoked-token-pays.md), which come from any replica or from the node itself.

## Options

| option | verdict |
| --- | --- |
| A lease from the directory's leader | Statuses would stop with the directory, and so would resubmissions, which are statuses too. |
| Each status goes to its shard's leader | It covers neither old statuses, which come from the archive, nor metrics. |
| A lease from any shard | Chosen. Every shard has logged every acknowledged revocation, so any one will do. If none answers, the node could make no payment either. |

The read is confirmed by the shard's witnesses, so it holds under the whole fault model. That is argued, and has no model of its own: it is the read of `numbers`, on the set of `revocation`.

A shard's replies have a fixed size, and the set has no bound. So a reply is the count and sum of the revoked IDs in a range. A node whose own differ asks again for each half, until a range has one ID, which is then the sum.
Normally the view has told it everything, and one question is enough. Two different sets of random 32-bit IDs agree in both about once in 2^32.

`revoke` used to wait its 5 s while the shards were still logging. That was enough for a lease from the voters, but not for this one.

## Whom a late node asks

At first a late node asked four more shards every 250 ms, in turn. In a slow cluster every node is late, so each soon dialled every leader, and the handshakes made it slower:
120 local nodes formed in 57 s with credentials, and in 7 without.

It now asks shards of which it has a replica, or to whose leaders it has a link. Its pause grows from 250 ms to a second. Asking those alone would leave a node without a lease
if they were all down, or if it had none. So it also asks one other after a second, and then at pauses that double up to 4 s. That is about 15 such questions in an unanswered minute, where there were up to 960.
The price is that a node which reaches only a few distant shards of many takes longer to find one.

## What is left

- While no shard can commit, as when two witnesses are down, an operator most needs alarms and `witness abandon`. So the operator's routes also take the older lease, from a majority of the directory's running voters. No witness confirms that one, so it can be misled if those voters' disks go back.
- A node that is cut off from both shows no metrics. Its scrape fails, and its log has its alarms.
- A machine that is paused together with both of its clocks may use the rest of its lease when it wakes, until its wall clock is set right. Nothing in such a machine shows that time has passed, so no lease can do better. We wrote here that shards still refuse the token's reads, and [that was wrong](../fixed-bugs/paused-node-shows-payments.md): whole payments now need a shard's answer for each request.
- Voters that are reverted with their memory vouch as they did before the revocation. While the witnesses are silent too, a node sees exactly what it would in an outage of the witnesses before that revocation, when it must show its alarms to that token. So no rule can refuse the one and serve the other.
- Whoever has `ca.key` can issue a node's certificate, which is trusted fully. So no check of a token binds a revoked admin who has kept that key. A node that has heard of the revocation refuses the last resorts to that token even so.

## Changed tests

`payments_go_on_through_a_node_that_starts_while_the_directory_is_down` expected no record without the directory, and now expects the record. The test of uninformed nodes expected the shard's `not_validating`, and now expects `credential_revoked`.
