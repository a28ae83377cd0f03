# A step of the wall clock makes a node refuse statuses for a moment

Subject: Time and expiry

- **Outcome:** Fixed. A fix of ours had caused it.
- **Test:** `a_node_tells_the_status_of_an_acked_payment_while_its_clock_steps_ahead`.
- **The bug:** When a node's wall clock steps ahead by more than about 4 s, the node tells every token `no_majority` until its next renewal, up to a quarter of a second later. That breaks P4b and P7. No answer is wrong.

## How it showed

An independent tester (a model) ran the outside checker's `clock-one`, which 9b92fcfe passes. In two runs, 138 and 104 statuses of acked payments were refused, and 13 and 6 read-backs. `clock-all-ahead`, `clock-skew` and `clock-two-ahead` break the same two promises.

## The cause

[A lease for tokens ends when either clock says so](../fixed-bugs/revoked-token-gets-answers.md), since the monotonic one stands still while a machine is suspended. A node cannot tell a step from the end of a suspension.

## The fix

Going by the monotonic clock alone would let a resumed node serve a revoked token. So the lease still ends. But if only the wall clock has ended it, a request now renews it and waits for that, for 2 s at most.
Requests that wait together share a renewal. The path of a payment reads the clocks once more for each batch, and starts a task only in that case.

An open feed, and the readiness probe, still see the lease as ended until the next renewal.
