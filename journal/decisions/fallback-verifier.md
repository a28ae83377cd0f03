# Signatures without IFMA

Subject: Speed

- **Decision:** A processor without AVX-512 IFMA verifies signatures with `ed25519-zebra`.
- **Status:** In use.
- **Key figure:** Signatures cost 41 µs a payment in a loaded cluster, down from 50.
- **What lost:** `ed25519-consensus`, which remains in the tests.

## Background

On an AMD EPYC without AVX-512, signature threads took half of the servers' CPU, nearly all of it in the scalar field
arithmetic of `ed25519-consensus`. That library rests on an old fork of `curve25519-dalek`, with no choice of
instructions at run time. `ed25519-zebra` has the same rules (ZIP-215) and nearly the same API, on the current one, which finds AVX2.

| | alone | in batches of 64 | 64, one in 1,000 forged | a payment, in a cluster at 250,000 a second |
| --- | --- | --- | --- | --- |
| `ed25519-consensus` (21c2239) | 61 µs | 29 µs | 32 µs | 50 µs |
| **`ed25519-zebra` (fdf012b)** | 43 µs | 27 µs | 26 µs | 41 µs |

Our first table of libraries had shown no gain from `curve25519-dalek`, so we had not looked again. It was taken on a processor with IFMA, which
never uses the fallback.

A third of what is left is the square roots that decode two points for each signature, which AVX2 does not help.
`ed25519-zebra` 5.0 holds `curve25519-dalek` at 5.0. `ed25519-consensus` stays in the tests, as an independent signer.
