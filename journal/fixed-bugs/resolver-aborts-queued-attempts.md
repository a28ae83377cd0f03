# The resolver aborts live attempts whose claims queue for longer than it waits

Subject: Claims and rivals

- **Outcome:** Fixed. It was never seen with the timeout that ships, and nodes behave as before.
- **Test:** `clients_are_answered_though_claims_queue_for_longer_than_the_resolver_waits`.
- **Cost:** None.

[A run of 94,000 seeds](../decisions/checking-every-promise.md#94000-more-seeds) found it. In seed 70036199, clients still wait 30 s after the faults.

That seed draws entries of 300 bytes, one at a time, so a shard logs about twenty a second. It also draws a `resolve_after` of 250 ms, with which the simulator makes the resolver race live validators. Nodes always use 3 s.
A payment's first claim is then resolved while its second is still queued, and the Abort, the Release and the next attempt all lengthen the queues.
In one run with those settings, 49 clients went for 9 s with no payment accepted. All were answered after 42 s.

| `resolve_after` | runs of 40 in which clients wait for over 30 s |
| --- | --- |
| 250 ms | 12 |
| 3 s | 0 |

We first blamed the tenth of all messages that these runs lose, but that loss ends with the faults.

## The fix

The timeouts assert that a live attempt which blocks nobody is not aborted. That held only for the default. Now, for 5 s after a Claim has taken half of `resolve_after`, the leader leaves such claims alone until their attempts' deadline.
On nodes both times are 3 s. There an attempt ends itself at that deadline, and [credit](../decisions/credit.md) keeps the queues far shorter.

| | runs with those settings that fail |
| --- | --- |
| Before | 17 of 60 |
| Waiting longer only while the queue is 500 ms old | 11 of 60 |
| **For 5 s after a long write** | **0 of 400** |

The simulator still draws these settings together, and its resolver still races live validators on a quick log. The test looked for the first failure among 400 seeds. It now demands that 40 have none of any kind, and [the other 360 are back](../decisions/checks-that-can-fail.md#the-second-reading).
