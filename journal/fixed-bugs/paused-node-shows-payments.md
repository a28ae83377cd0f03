# A paused node showed payments to a revoked token

Subject: Tokens and security

- **Found by:** an independent tester (a model), who paused a node with both its clocks, revoked a token, and woke the node cut off.
- **Outcome:** Fixed for whole payments. Statuses and the operator's routes still go by the lease, which [the guarantees](../../docs/guarantees.md) state.
- **Test:** `a_node_that_holds_its_lease_shows_no_payment_unless_a_shard_answers`, and `an_open_call_of_the_feed_gets_no_payment_from_after_the_lease_without_a_shards_word`.
- **Cost:** A read-back, a new call of the feed and the index's question about a token wait for one or two confirmed reads of a shard. They stop at once when no shard answers, and not 5 s later.

## The cause

The node woke with the rest of [its lease](../decisions/lease-from-any-shard.md). A read-back comes from the node's own replica or from the archive, so no shard ever saw the token.

## The fix

Such a request waits until a shard has answered a question that began after the request did. Requests that wait together share one question, so a node has about one open, whatever their rate.

| what the node could show | now |
| --- | --- |
| A payment's record, and a coin by its ID, which is read from its parent | It asks a shard. |
| A new call of the feed | It asks a shard. |
| Its word to the index that the token is good | It asks a shard. |
| New payments, on a call of the feed that was open | A payment's timestamp is a third clock. One from after the lease's end is sent only once a shard has answered. |
| That a known ID was accepted, metrics, alarms, traces and the status | Unchanged. |

We did not let every batch of the feed wait for a shard. That would delay the follower, and withhold the last acks just when a cluster dies. If a node's clock is far ahead of ledger time, the timestamps warn it that much later.

We left statuses, since a resubmission is a status too, and each would take a round trip more to hide one bit about an ID that the asker knows. The operator's routes must work while no shard does.
