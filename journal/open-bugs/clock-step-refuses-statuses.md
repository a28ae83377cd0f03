# A step of the wall clock makes a node refuse statuses for a moment

- **Outcome:** Traced, and not fixed. A fix of ours caused it.
- **Test:** `a_node_tells_the_status_of_an_acked_payment_while_its_clock_steps_ahead`, which is expected to fail.
- **Still open:** When a node's wall clock steps ahead by more than about 4 s, the node tells every token `no_majority` until its next renewal, up to a quarter of a second later. That breaks P4b and P7. No answer is wrong.

## How it showed

An independent tester (a model) ran the outside checker's `clock-one`, which 9b92fcfe passes. In two runs, 138 and 104 statuses of acked payments were refused, and 13 and 6 read-backs. `clock-all-ahead`, `clock-skew` and `clock-two-ahead` break the same two promises.

## The cause

[A lease for tokens ends when either clock says so](../fixed-bugs/revoked-token-gets-answers.md), since the monotonic one stands still while a machine is suspended. A node cannot tell a step from the end of a suspension.

## Why it stays

Undoing that would let a resumed node serve a revoked token, which is worse. `CLOCK_BOOTTIME` counts a suspension, but need not count a pause by the hypervisor.

Left to try: renew at once, and hold requests until then. `why_not_now` is called from code that cannot wait, on the path of every payment, and we did not begin that change.
