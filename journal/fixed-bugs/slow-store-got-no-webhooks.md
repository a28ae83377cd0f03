# A slow store never got a webhook's record

Subject: The index and webhooks

- **Found by:** a reviewer (a model) by reading, and shown by an independent tester (a model).
- **Outcome:** Fixed, for a store to which about ten calls fit into 18 s.
- **Test:** `a_slow_store_gets_every_change`.
- **Cost:** While some store lacks a record, each database reads the log once more a second. Requests and deliveries wait no longer than before.

## How it showed

The second bucket answered each call after 1 s. Payments reached it, and a webhook's record never did. When the first bucket and the database were lost, so was the webhook.

## The cause

A node gives the other stores one more second once a store has answered, and an append takes five calls in a row. So every append and every read was cut short, and the index took the store for one that was down.

## The fix

A call may say `waits_for_all`, and then has 18 s, since a node ends a request after 20 s. Such calls have turns of their own. Each database has a task that mends the stores with them, apart from the one that follows the log. It appends only after a read that all stores have answered, so a store that is down does not make the others' logs grow.

Letting the cut append finish in the background would have been shorter. But it would not mend a store that was down and came back slow, and the index would never learn that the store has the record.

No alarm says that a store lacks a record. The index logs a warning if a store answers reads and does not take one.
