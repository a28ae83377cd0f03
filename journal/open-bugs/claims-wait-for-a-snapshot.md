# A claim outlasts 10 s while its shard's majority waits for a large snapshot

- **Outcome:** Partly fixed.
- **Test:** `a_claim_ends_while_its_majority_waits_for_a_large_snapshot` in the simulator, which is expected to fail.
- **Cost:** None.
- **Still open:** If a shard's majority includes a replica that is too far behind for the log, the shard commits nothing until that replica has copied a snapshot. Claims last as long as the copy, which can be over 10 s.

## How it showed

The independent checker cut one zone off for 49 s, and killed another as it returned. With 2.6 million coins and links of 2 MB/s, a claim lasted 15.5 s, and statuses were refused meanwhile.

## The cause

Raft lets a follower acknowledge an entry only when it has all that came before, and ending a claim needs an entry.

## The fix

The copy [no longer begins again](../fixed-bugs/checkpoint-restarts-snapshot.md), and the replica that is current [reports acked payments](../fixed-bugs/statuses-refused.md) meanwhile. The wait itself remains.

Keeping the log for longer would only move the limit, since the missed entries must cross the same link. A replica that is fetching could acknowledge new entries instead. But it could then hold the
only copy of a committed entry without being able to lead, so elections and rejoining would need new arguments for their safety. Neither was built.

The copy [no longer waits for senders that hang](../fixed-bugs/urgent-snapshots-displace-each-other.md#the-present-rule).

## The boundary

The limit holds while the states that a node needs cross its link in under 10 s. The test's 40,000 coins cannot at 40 kB/s, and the checker's `big-snapshot` is built to need 16 s. So no scheduling of the copy passes either.
Only acknowledging entries without the state would, and that weakens P1: an ack would rest on one whole replica.

With [replication given most of a congested link](claims-queue-on-narrow-links.md#bursts), the shards of `big-snapshot` served again 15 to 17 s after the second fault. So the copy runs at the link's speed, and only fewer bytes would help.
Two thirds of a coin's 24 bytes are a keyed hash, so packing cannot save the third that is needed. Sending only the coins that differ could pass that schedule, where under a tenth have changed. It needs a way to reconcile two tables, and cannot pass the test, whose coins are all new.

## Review

An independent reviewer found that the test failed for another reason than the stated one. Its first piece held 482 kB of unarchived records, and [copies of that piece filled the link](../fixed-bugs/snapshot-floods-a-slow-link.md),
so no snapshot ever arrived. The test now lets the records be archived first, and requires the copy to end. It then fails with a claim of 31 s.
