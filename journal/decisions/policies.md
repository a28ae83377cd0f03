# Owners that are policies

Subject: Assets, issuers and imports

- **Decision:** An owner is a key or a policy's hash. Proofs follow an unchanged body, and begin with two *terms*, a time and an issuer. Decoding checks that the terms follow from the proofs, and the home checks that they hold.
- **Status:** In use.
- **Key figure:** Two signatures of three cost 9 µs to check, against 4 µs for a bare key. Bare payments cost what they did.
- **What lost:** A second version of the body, judging times by a node's clock, and charging proofs by their bytes alone.

## The problem

A coin had one signer, so a treasury hung on one key, and a card's hold could not be written. Payments had to keep their bytes, IDs and speed, and an accepted one had to stay accepted whenever it was sent again.

## Options

Only the last row of each table was built. The others lost by argument.

| where the proofs go | |
| --- | --- |
| In a body of version 2 | Whoever drafts a payment must know which owners are policies. Every reader of bodies changes, down to the archive's SQL views. |
| One proof in place of each signature | A shard must walk all the signatures of every payment to learn that it has no time to check. |
| After a marker, with the terms first | A shard compares 16 bytes. The feed, the index, the export and the SQL views needed no change. It costs 52 bytes, and padding. |

| who judges a time | |
| --- | --- |
| The node that checks signatures | An accepted capture would be rejected when it came again after the deadline, and one wrong clock would release a hold. |
| Nobody: `after` follows from the expiry less the longest lifetime | That lifetime is a setting, and is judged by clocks. |
| `before` by the signed expiry, and `after` by the home's ledger time | The first depends on the bytes alone. The second only ever turns true, and is a retry until then. |

The home checks the terms after its record and after any final fault, but before a held coin. Were it last, an early reclaim would wait for the capture's coin and pass dry runs, and so could take turns with it.
Both sides cannot win for the old reason: they spend one coin. `tests/shard/terms.rs` runs the real shard through all 243 orders of five captures, reclaims and steps of time.

The terms are not signed, so they must be exactly what the proofs imply. Otherwise anybody could make a copy that waits longer.

## Figures

`examples/policy_cost.rs`, with three nodes of four cores, files in memory, and IFMA, on a machine that was busy with other work. The ranges are over three runs. Python's figures are from two runs of 300 payments.

| owner | bytes | decode and check | gRPC, 1,000 at once | gRPC, one by one | Python signs | HTTP, one by one |
| --- | --- | --- | --- | --- | --- | --- |
| a bare key | 198 | 3.9–4.8 µs | 76,000–83,000 a second | 3.8–3.9 ms | 36–55 µs | 4.4–6.8 ms |
| two of three | 454 | 9.0–14.6 µs | 64,000–82,000 | 3.8–3.9 ms | 146 µs | 5.2–5.6 ms |
| P-256 | 326 | 49–76 µs | 42,000–50,000 | 3.6–4.0 ms | 141 µs | 5.7–6.1 ms |

Python first took 2,109 µs for two of three, nearly all in the checksums of addresses. A cache removed that.
On the command line, `proposal sign` and `submit` take about 20 ms, and `proposal pay` 0.9 s, which includes waiting for the index to be current. On idle shards an `after` was met 0.5 to 3.6 s late, since they log their time every 5 s.

`bench` at 60,000 bare payments a second took 95 and 99 µs of CPU each before, and 101 and 95 after. That noise hides any change below 5%.

## The costliest policy

P-256 signatures cannot join a batch, and admission shared its threads by bytes. The worst proofs have 120 of them in 16 kB, and take 6 to 8 ms. The widest bare payment takes 12 to 16 ms, but has 283 kB.
So a byte of a proof now counts 13 times. One client kept 1,000 such payments open, and another paid one by one:

| flood | the other's median | p99 |
| --- | --- | --- |
| none | 3.9 ms | 9 ms |
| the widest bare payments | 25–27 ms | 39–46 ms |
| the worst proofs, by bytes alone | 41–42 ms | 57–58 ms |
| the worst proofs, weighted | 13, 14 and 22 ms | 20, 22 and 53 ms |

## Fuzzing

The targets `policy` and `payment` ran together under libFuzzer for ten minutes, on 6.0 million inputs, and found nothing.

## What it costs

A reader that insists on one signature for each signer, as the SDKs of 657d967a do, cannot decode a payment with proofs. Giving such readers other bytes would break the promise that the feed has each payment as it was sent.
