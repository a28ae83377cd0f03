# The resolver aborts live attempts whose claims queue for longer than it waits

- **Outcome:** Traced, and not fixed. It has not been seen with the timeout that ships.
- **Test:** `clients_are_answered_though_claims_queue_for_longer_than_the_resolver_waits`, which is expected to fail.
- **Still open:** While shards are so far behind that an attempt cannot gather its claims within the resolver's timeout, few payments with several inputs finish.

[A run of 94,000 seeds](../decisions/checking-every-promise.md#94000-more-seeds) found it. In seed 70036199, clients still wait 30 s after the faults.

That seed draws entries of 300 bytes, one at a time, so a shard logs about twenty a second. It also draws a `resolve_after` of 250 ms, with which the simulator makes the resolver race live validators. Nodes always use 3 s.
A payment's first claim is then resolved while its second is still queued, and the Abort, the Release and the next attempt all lengthen the queues.
In one run with those settings, 49 clients went for 9 s with no payment accepted. All were answered after 42 s.

| `resolve_after` | runs of 40 in which clients wait for over 30 s |
| --- | --- |
| 250 ms | 12 |
| 3 s | 0 |

We first blamed the tenth of all messages that these runs lose, but that loss ends with the faults.

The simulator still draws these settings together, since leaving them out would only hide the fault. Left to try: let a live validator renew any claim, as it does now after a slow dry run.
