# One slow clock made every payment of a Go or TypeScript client expire

Subject: SDKs and the wallet

- **Outcome:** Fixed.
- **Test:** `sdk/go/clock_test.go`, `sdk/typescript/test/clock.test.ts` and `test_a_wrong_clock_costs_no_payment`.
- **Cost:** Clocks that disagree cost one look-up. While its shard is down, that takes 8 s, or Python's deadline. While a client ignores a clock, it reads a node's every 10 s.

## How it showed

An independent tester of the clients (a model) found it. One node of three was ten minutes slow. In each SDK, 7 to 10 of 20 clients had all five of their payments rejected as `expired`. A slow clock on the client's machine did the same.

## The cause

They counted from the earlier of their own clock and one node's, and learned nothing from `expired`.

## The fix

They follow the rule of Python and Rust: `expired` gives a lower bound on the ledger's time, and a clock behind that bound is ignored. Their `expiry` cannot wait, so they read the node's clock again in the background.

That rule still cost each such client its first payment, which is every payment of a program that makes only one. So when the two clocks are over 20 s apart, Go, TypeScript and Python first look up a made-up ID whose expiry is their midpoint.
The answer `expired` gives the same bound, at the cost of no payment. Rust does not ask yet. One payment can also still expire if that look-up fails, or if a clock goes wrong later.
