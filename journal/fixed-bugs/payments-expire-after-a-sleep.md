# After its machine slept, a client's payments expired

Subject: SDKs and the wallet

- **Outcome:** Fixed in Go, TypeScript and Python.
- **Test:** `TestANodesClockRunsOnWhileThisMachineSleeps`, `sdk/typescript/test/clock.test.ts` and `test_a_sleep_of_this_machine_costs_no_payment`. They imitate the sleep: no machine was suspended.
- **Cost:** Go's main package imports `golang.org/x/sys`. Go and TypeScript ask the system for its uptime in each `expiry`. Python reads a node's clock once after a sleep.

## How it showed

An independent tester of the SDKs (a model) found it. A TypeScript client slept for longer than its payments' lifetime, and all 20 of its next list expired. Every wall clock was right.

## The cause

[An earlier fix](slow-clock-expires-every-payment.md) let Go's and TypeScript's reading of a node's clock run on with the monotonic clock, which stops during a sleep. That reading was then the earlier of the two clocks. Python had always done so.

## The fix

Go and TypeScript count with the machine's uptime, which includes a sleep and ignores a step of the wall clock. Counting with the wall clock was ruled out: one step of a year would leave payments in doubt for a year.
Python's `expiry` may wait, so it reads a node's clock again when the wall clock has gained on the monotonic one. Rust is unchanged, and still learns of a sleep from its first `expired`.
