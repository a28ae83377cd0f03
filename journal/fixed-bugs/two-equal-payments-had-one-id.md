# Two equal payments had one ID, and the payee was paid once

Subject: SDKs and the wallet

- **Found by:** an independent tester of the SDKs (a model).
- **Outcome:** Fixed, in `proposal`, the wallet and all four SDKs.
- **Test:** `two_drafts_that_are_alike_are_two_payments_unless_they_are_made_repeatable`, and its like in Python, Go and TypeScript.
- **Cost:** A program that builds a transfer again in order to retry it must now give the nonce as well as the expiry. The guide has always said to save the bytes instead.

## How it showed

Two clerks ran `proposal pay` for the same payee and amount, 0.3 s apart. Both were told `accepted`, and the payee got one payment, in 5 of 10 pairs. Two Python threads that followed the guide did the same.

## The cause

Transfers and redemptions had a nonce of zero, since we had thought that their inputs tell them apart. But the index gives two callers the same coin, and expiries count whole seconds.
The two bodies were equal, so the ledger took the second for a retry of the first.

## The fix

Every function that builds a new payment draws a random nonce. The two are then rivals, and one is rejected.

A sweep's links keep a nonce of zero, so a sweep that an earlier release began makes the same links. In Rust they use `Draft::repeatable_transfer`, as do the simulator, the benchmark and the test vectors, whose payments are unchanged.

We considered changing only `proposal` and leaving `Draft::transfer` alone. Every user of the Rust SDK would have kept the bug.
