# A faulty index made the SDKs pay a part of a payout again, or sign for ever

Subject: SDKs and the wallet

- **Found by:** an independent tester (a model), with a mock of the index and real nodes.
- **Outcome:** Fixed in all five SDKs, for one call. 1.2.0 has it.
- **Test:** the 24 scripts of `sdk/transfer-scripts.json`, which all five run.

The index offered the first part of a payout five times, on other coins each time. One call paid it five times, and returned success. Offered a fresh merge of one coin each time, a call with a deadline of 5 s still signed after 40 s.

**Cause.** A call remembered the IDs that were accepted, and not whom they paid. Any new ID was progress.

**Fix.** A call keeps each body that it has signed until a node rejects it. If the index offers another for one of its payees, or refuses and calls that payee unpaid, the call submits its own body again. A merge must lower the number of coins, so there are only so many.

**What lost.** Ending the call when a paid payee is offered again would fail an honest call across a restore, and would not cover a body in doubt. Never asking the index while a body is in doubt would strand a caller that has lost only the nodes.

**What remains.** A call keeps nothing for the next, so a repeat still takes the index's word that the key is unpaid. Only the ledger could enforce keys.

## What else the scripts showed

Of 1.2.0's SDKs, Go and Java fail 6 scripts, TypeScript 8, and Python 9 of the 23 that it was given. Rust's was not run.

| fault | now |
| --- | --- |
| After a part was accepted, a refusal with `payees_paid` 0 was passed on. | The call ends in doubt. |
| Python and TypeScript took `paid` with no ID for an answer. | They ask again. |
| Python's and Java's submissions had their own deadline, so a call of 3 s took 30. Python also slept for as long as the index said. | The call's deadline covers both. |
| A frozen payer's transfer said `expired`, since the body expires before the call ends. | The error keeps the last reason that a node gave, and the index's last reason to wait. |
| TypeScript forgot `after` at each part, and waited for a silent signer for ever. | It keeps the one, and ends the other with its signal. |
| Rust panicked at a deadline of `Duration::MAX`. | Deadlines are capped at a century. |

**Cost.** A call holds its signed parts until it ends, about 5 MB for 100,000 payees. A sound call makes the same requests as before. The only timings are from an overloaded machine, with 64 callers, and show no more than that. Python took 7.8 ms of CPU for a transfer, against 7.4 and 8.4 in 1.2.0. TypeScript took 1.5, against 2.4 and 2.6.
