# A refused repair held up the others

Subject: Replication, splits and moves

- **Outcome:** Fixed. A shard's own repair still waits for its split to close.
- **Test:** `shards_that_refuse_their_repairs_hold_up_no_other`.
- **Cost:** None.

A reviewer (a model) found it by reading. A shard changes no member while its split is open, and the planner does not know that. It repeated the same orders in every round, and they took all the room for moves to that node.
Among groups that are equally urgent, one whose last order had no effect now comes last. That needs no new report, and covers any other reason for a refusal.
