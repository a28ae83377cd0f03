# A payment has a checksum from before its signatures' check until it is archived

Subject: Disks and memory

- **Decision:** Three CRCs overlap: the payment's, the entry's and the spool's. Each is verified only once the next has been taken.
- **Status:** It stands, since format 27.
- **Key figure:** A test flips each bit of a signed payment in turn, in a validator and in a request, and the leader takes none. We have not measured the cost.
- **What lost:** A check at the leader alone; each payment's checksum in the log; verifying signatures again.

## The problem

The leader [derived a payment's ID again](../fixed-bugs/damaged-commit.md), but the ID leaves the signatures out. A reviewer (a model) found that by reading. It has not been seen on a real machine.

The review proposed a checksum that the leader checks. We followed the bytes further, and found them unguarded in four more places: in the entry that is being packed, in the cache of entries, in the log's queue, and in a follower.
The log's running hash does not help. Nobody computes it a second time, and a follower could not, since it covers the incarnation of the entry's leader.

## In detail: who verifies what

| the bytes are | guarded by | verified | on a difference |
| --- | --- | --- | --- |
| In a signature thread, a validator, a request, an Offer, or parked | The payment's checksum, taken before anything else reads them | At each screening, dry runs included | The answer is `overloaded`, and the client sends its own copy again. |
| In an entry that is being packed | The sum of its payments' checksums | When it is proposed, after the entry's checksum is taken | The leader's node stops. |
| In an entry | The entry's checksum, which travels and is stored in its context | After it is encoded for a link, after it is sealed for the log and before that is written, and after it is applied | That node stops. Its log has no damaged entry, so the next start is sound. |
| In a spool | [The page's checksum](../fixed-bugs/spool-changes-in-memory.md) | Before an upload or a write | That node stops. |

The payment's is in `payment/src/checksum.rs`, and the entry's in `multiraft/src/checksum.rs`. A Commit grows by 4 bytes on its way to the leader, and an entry by 5.
The leader no longer computes a SHA-256 of each payment. Until format 27 is in use it does, and no checksum is sent.

The check now comes before the leader judges a payment. A damaged input could otherwise be rejected as spent, which is a wrong answer.

## What it does not cover

- A copy that is made and used within one call, and so lies in the processor's cache: the log's buffer until it is sealed, and a payment that is unpacked and then appended to the spool.
- A flip between the link's own checksum and the signature thread. That payment is rejected as forged, and nothing is archived.
- The Claims that a validator makes of a payment's inputs, until they are in an entry. The payment itself is verified before any rejection.

## Options that we rejected without building them

- **Each payment's checksum in the log.** A follower would have to unpack an entry before it stores it. If it checked only when it applied the entry, a flip in the leader could reach every log, and stop every replica at every start.
- **A follower drops a damaged append.** The leader would send the same bytes for ever. So the sender checks, and stops.
- **Verifying the signatures again at the upload** doubles the largest cost of a payment, and comes after the ack.
