# Libraries

Subject: The code and its documents

- **Decision:** We use `raft`, `raft-engine` and existing Ed25519 libraries, and keep coins in a table of our own.
- **Status:** Stands, except that we later replaced [`fjall`](history-store.md), [`ed25519-consensus`](fallback-verifier.md) and
  [our first table of coins](coin-tags.md).
- **Key figure:** Spending and creating a coin takes 0.95 µs in memory, and 9.6 to 37 µs in the stores on disk.
- **What lost:** `openraft`, `ed25519-dalek` for verifying, and LMDB, RocksDB and `fjall` for coins.

## Background

We write the claim protocol, rejoining and the planner ourselves, and take the rest. These figures were measured
before any code was written, on a shared 32-core AMD EPYC (Zen 5). Repeats varied by up to 1.6 times.

## Raft: `raft` 0.7

It is a library of plain calls, and its one random draw, the election timeout, can be overwritten before it is used.
So the simulator can run it. It costs 5.9 µs an entry over three nodes, or 1.3 µs in rounds of 16, and our entries
are batches. `openraft` is better kept, but owns its tasks and timers.

The costs: its last release is from 2023, and it brings protobuf 2, which has a known way to overflow the stack
(RUSTSEC-2024-0437). Only bytes from authenticated nodes and from our own checksummed log reach that parser.

We do not use its way of installing snapshots, which wants the log, the state and the library changed in one step.
See [checkpoints-and-snapshots.md](checkpoints-and-snapshots.md).

## The log: `raft-engine` 0.4

Many groups share one file and one sync: 551,000 synced entries a second in shared batches. Its file-system trait misses
some calls, so the simulator plugs in above it, at our own `Disk` trait.

## Signatures

| Ed25519, µs a signature, distinct keys | sign | verify | in batches of 64 |
| --- | --- | --- | --- |
| `commonware-cryptography-curve25519`, with AVX-512 IFMA | 7 | 16 | **4.5** |
| the same without | 21 | 52 | 30 |
| `ed25519-consensus` | 15 | 63 | **21** |
| `ed25519-dalek` | 20 | 47 | 22 |
| `aws-lc-rs` | 7 | 35 | none |

A node picks the first if its processor has IFMA. The fallback was `ed25519-consensus` at first, and is
[now `ed25519-zebra`](fallback-verifier.md). Nodes must agree, and so must a batch
and its parts, so validity is ZIP-215 in both. `ed25519-dalek` was ruled out because its strict and batch checks
disagreed on 1,443 of 6,400 signatures with torsion. The fast library is marked alpha, so it is pinned, and a test
compares the two on odd cases.

## Coins: a store of our own

| 20 million coins: get, delete and insert | µs | memory a coin | |
| --- | --- | --- | --- |
| slab with many small hash tables | 0.95 | 90–99 B | worst pause 21 ms |
| one hash map | 1.0 | 137–273 B | paused 10 s to grow |
| LMDB, unsynced | 9.6 | mapped | |
| RocksDB | 22 | 23 B | needs libclang |
| fjall | 37 | 31 B | |

Any store on disk would cost more than the signatures, three times over, since every replica pays it. The slabs later
became [pages, with an index of our own](../retired/coin-memory.md) in place of `hashbrown`'s, and then [a table of tags](coin-tags.md).

## History: `fjall`, at first

Rows are only ever added, so they were sorted in memory and ingested whole: 1.5 µs and 37 B a row, 1.8 µs a miss, 10 µs a
hit, at 40 million rows. With its default settings a miss took 480 µs.

It is gone now: [sorted runs of our own](history-store.md) replaced it.

## The rest

`tonic` and `axum` for the API, with `protox` so that no `protoc` is needed; `rustls` and `rcgen`; `borsh` between nodes and
on disk, because it is canonical, has no schema step and decodes fixed-size arrays by copying; `stateright` for the exhaustive
check; `hdrhistogram`, `prometheus-client`, `clap`, `mimalloc`.
