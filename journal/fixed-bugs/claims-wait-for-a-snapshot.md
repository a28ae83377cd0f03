# A claim outlasts 10 s while its shard's majority waits for a large snapshot

Subject: Claims and rivals

- **Outcome:** Fixed in format 27, by [annexes](../decisions/annexes.md). [Other seeds of its test still fail](../open-bugs/claim-behind-a-snapshot.md). The rest of this entry is from before that.
- **Test:** `a_claim_ends_while_its_majority_waits_for_a_large_snapshot` in the simulator.
- **Cost:** While several shards catch up over one full link, all but one have half their share of it.
- **The bug:** If a shard's majority includes a replica that is too far behind for the log, the shard commits nothing until that replica has copied a snapshot. Claims last as long as the copy, which can be over 10 s. So can copying a long log.

## How it showed

The independent checker cut one zone off for 49 s, and killed another as it returned. With 2.6 million coins and links of 2 MB/s, a claim lasted 15.5 s, and statuses were refused meanwhile.

## The cause

Raft lets a follower acknowledge an entry only when it has all that came before, and ending a claim needs an entry.

## The fix

The copy [no longer begins again](../fixed-bugs/checkpoint-restarts-snapshot.md), and the replica that is current [reports acked payments](../fixed-bugs/statuses-refused.md) meanwhile. The wait itself remains.

Keeping the log for longer would only move the limit, since the missed entries must cross the same link. A replica that is fetching could acknowledge new entries instead. But it could then hold the
only copy of a committed entry without being able to lead, so elections and rejoining would need [three new rules](../decisions/annexes.md). Neither was built.

The copy [no longer waits for senders that hang](../fixed-bugs/urgent-snapshots-displace-each-other.md#the-present-rule).

## The boundary

The limit holds while the states that a node needs cross its link in under 10 s. The test's 40,000 coins cannot at 40 kB/s, and the checker's `big-snapshot` needs 16 s. So no scheduling of the copy passes either.
Only acknowledging entries without the state would, and that weakens P1: an ack would rest on one whole replica.

## What `big-snapshot` really waits for

The nodes' logs show that it fetches no snapshot. The zone catches up from the leaders' logs, which are about as large as the coins, at the link's speed. So a long log stops a shard just as a snapshot does.

Its statuses were refused for another reason than we thought. Twelve shards shared each link equally, so none came back before the end. A node that reaches no shard for 5 s loses its lease for tokens, and then refuses everything.
Now the shard that has waited longest [gets half of their shares](../../crates/core/flow/src/link_queue.rs). The test is `of_twelve_shards_that_catch_up_one_is_soon_done_and_none_is_shut_out`. Statuses are still refused from the lease's end until that shard is back.

These are single runs. Other programs crowded the machine in the last two, and starved it in the second.

| | longest stop of a shard, s | acked statuses refused after 10 s | broke |
| --- | --- | --- | --- |
| 5606fa68 | 17.5 | 1,686 | P3b, P4b, P7, P10 |
| Only the coins that differ | 19.0 | 2,083 | P3b, P4b, P7, P10 |
| **One shard first** | 20.9 | 0 | P3b, P10 |

## An attempt that failed

The commit "Fetch only the coins of a snapshot that the old state lacks" named each coin of a piece by 32 bits. The receiver asked for those that it lacked, made the piece's bytes, and checked their hash.
In the simulator, with a twentieth of the coins new, a claim lasted under 10 s, against 21 s with all new. We took it out again, since it cannot shorten the log that follows a checkpoint, which grows to twice the size of the coins.

A leader could take a fresh checkpoint, and offer that in place of a long log. But a snapshot also brings every row of the shard's history, and in a ledger that has run for an hour those outweigh a minute of log, by our arithmetic. They would have to be compared too. That is left to try.

## Review

An independent reviewer found that the test failed for another reason than the stated one. Its first piece held 482 kB of unarchived records, and [copies of that piece filled the link](../fixed-bugs/snapshot-floods-a-slow-link.md),
so no snapshot ever arrived. The test now lets the records be archived first, and requires the copy to end. It then fails with a claim of 31 s.
