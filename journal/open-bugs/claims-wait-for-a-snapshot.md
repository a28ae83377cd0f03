# A claim outlasts 10 s while its shard's majority waits for a large snapshot

- **Outcome:** Partly fixed.
- **Test:** `a_claim_ends_while_its_majority_waits_for_a_large_snapshot` in the simulator, and `a_displaced_snapshot_whose_sender_has_recovered_does_not_wait_for_two_that_hang` on bare Raft groups. Both are expected to fail.
- **Cost:** None.
- **Still open:** If a shard's majority includes a replica that is too far behind for the log, the shard commits nothing until that replica has copied a snapshot. Claims last as long as the copy, which can be over 10 s. If the same node is fetching two other such snapshots from nodes whose disks hang, the copy may also wait 30 s or more to begin.

## How it showed

The independent checker cut one zone off for 49 s, and killed another as it returned. With 2.6 million coins and links of 2 MB/s, a claim lasted 15.5 s, and statuses were refused meanwhile.

## The cause

Raft lets a follower acknowledge an entry only when it has all that came before, and ending a claim needs an entry.

## The fix

The copy [no longer begins again](../fixed-bugs/checkpoint-restarts-snapshot.md), and the replica that is current [reports acked payments](../fixed-bugs/statuses-refused.md) meanwhile. The wait itself remains.

Keeping the log for longer would only move the limit, since the missed entries must cross the same link. A replica that is fetching could acknowledge new entries instead. But it could then hold the
only copy of a committed entry without being able to lead, so elections and rejoining would need new arguments for their safety. Neither was built.

The copy may also have to [wait for its turn](../fixed-bugs/urgent-snapshots-displace-each-other.md#review), if it has been displaced before.

## Review

An independent reviewer found that the test failed for another reason than the stated one. Its first piece held 482 kB of unarchived records, and [copies of that piece filled the link](../fixed-bugs/snapshot-floods-a-slow-link.md),
so no snapshot ever arrived. The test now lets the records be archived first, and requires the copy to end. It then fails with a claim of 31 s.
