# Batches on the payment path

Subject: Speed

- **Decision:** Signatures are checked 32 to 63 at a time, an entry's tags are made together, and a leader hashes a payment once. The validator and its messages still work on single payments.
- **Status:** These changes are in use. The redesign that is modelled here is not built. [A simpler one](batched-calls.md) later gave a batch one record and one timer.
- **Key figure:** The lanes take 7 to 10% less time, and the signature threads 11% less. That is about 4 µs of 60 on three nodes.
- **What lost:** Batches of 64 to 127 signatures, and of 24 or fewer. Several other ideas were dropped on their estimates.

## The problem

Six nodes at 150,000 a second took about 105 µs of CPU a payment. A stand-alone program that works on whole batches takes 21 to 27. Half of a node's time is in its lanes, and a fifth
in signatures. None of our functions in a lane has more than 3% of the node, and `memcpy` has 3 to 6%.

## The rules that a batch would need

[The model](../../crates/testing/sim/tests/claims/batches.rs) gives batches to the real ledger, and hands payments over to the real `Attempt` at any step. Grants name a batch, a place and an input. The batch understands only
`accepted`, and then settles by tag. Each case passes with its rule, in 5,000 to 58,000 states. Without the rule it accepts a payment that does not hold its coin, in 6 to 12 steps.

| rule | without it |
| --- | --- |
| Each payment of a batch has its own ticket. | A late copy of one's Release frees its rival's claim. |
| The ticket keeps its hash of the payment. | A reverted validator gives the same ticket and place to a rival. **We had planned the batch's ticket plus the place, and that is unsafe.** |
| An attempt that takes over knows that its Commit was offered. | It may skip its Abort, and a late grant commits the Offer. Today's `Attempt` never skips one, so the case lets it. |
| A batch is named by its contents, and never renumbered. | After a split or a revert, an old grant commits another payment. |

The model has no expiry with batches, and no rival from a second validator. Its Settle by tag assumes that tags do not collide. Reading the path for it also found [a bug](../fixed-bugs/damaged-commit.md).

## How we measured

The machine is a 32-core EPYC with IFMA and no instruction counters. Its load average was 60 to 220, so no cluster held its rate, and **no figure here is a capacity or a latency.**

- **Lanes:** `lane_cost 6 50` runs six lanes with 24 shards at 150,000 a second on simulated time. The four builds ran at once on one core, on three cores.
  `callgrind` counted the instructions of `Node::turn`, with the example's clock switched off, since that crashes under Valgrind. Valgrind has neither SHA instructions nor AVX-512, so we leave SHA-256 out and the tags use AVX2.
- **Signatures:** a throwaway program that evicts the cache and sleeps before each batch. The sizes took turns, and each figure is the median of 120.
- **Nodes:** two clusters side by side, `bench --nodes 3 --set cores=2 --coins 1000000 --rate 50000`, with files in memory, by each thread's time in `schedstat`.

## What each change gained

Each row adds to the one above. Together they left the simulator's fingerprint as it was, on the 14 runs that we compared.

| lanes, for a payment | instructions | passes of SHA-256 | µs on three cores |
| --- | --- | --- | --- |
| before | 73,400 | 4 | 28.7, 29.3, 27.1 |
| The leader checks the ID and not the rules, and checks its entry's layout without building payments (78791366) | 71,800 | 3 | 28.0, 28.5, 26.0 |
| An entry's tags in one list, eight SipHashes to a vector, and inputs read as a slice (6e692091) | 64,200 | 3 | 26.1, 27.5, 24.7 |
| Shorter code for packed numbers, and forced inlining (a0d92932) | 64,100 | 3 | 25.9, 27.4, 24.6 |

The last gain is within the noise. One of the four passes was new, and came with the fix of the bug above.

| µs a signature, cold | in batches of 16 | 24 | 30 | 40 | 48 | 60 | 120 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 48 wait | 7.9 | 7.3 | | | **7.0** | | |
| 120 wait | | 8.6 | 8.7 | **7.7** | | 8.4 | 9.4 |

The library builds 42 kB of tables for every four signatures, and a core has 1 MB of cache. It also pads a batch to a multiple of eight, which is why 30 is no better than 24. So 5ec21555 cuts batches at whole vectors.
It also lets about 50 payments gather, and not 25, before a thread cuts its gap of 1.5 ms short. With a warm cache, a signature in a batch of 24 took 11.0 µs, and in one of 48 took 9.7.
We have not seen that part in a cluster, since an overloaded node's batches are always full.

| two pairs of overloaded clusters, µs a payment | 56be01a0 | a0d92932 |
| --- | --- | --- |
| signature threads | 14.4, 14.2 | 12.8, 12.6 |
| lanes | 30.3, 31.2 | 26.1, 29.1 |
| all | 61.3, 60.6 | 49.7, 53.2 |

The later build also has the stamped log (22abca9d), which accounts for about 3 µs of the last row. In the first pair it had much the longer queue, and so larger batches. Trust the second.

## Wrong guesses, and what we did not build

- **That the library's `Strategy` could keep its tables small.** By its source, each part of a batch repeats all 256 doublings, so that is the same as a smaller batch.
- **That a Settle by tag would gain by itself.** A Settle makes no tag today, since its claim has one. It would shorten the log, but Release and the resolver name coins by ID, so claims would need two keys.
- **Keeping a write's tags from screening to apply.** A tag in a batch now takes about 160 instructions, or fewer with AVX-512. It would save under 1%, and a split would have to void them.
- **The redesign itself.** A validator learns that a shard is slow or silent from the replies that it is owed. Chains are ordered by those replies, and traces are made of them. A batch that hears only `accepted` must replace
  all three, and only the overload scenarios on a quiet machine can show that it has. By the counts below, the validator's part alone is worth at most an eighth of a lane.

## The profile that remains

These counts are from before the changes, except where they say otherwise, and the rows overlap.

| in a lane | thousands of instructions a payment |
| --- | --- |
| followers: decoding and applying, twice | 21 |
| leader: prefetching and screening | 15 |
| leader: applying | 11 |
| validator: starting payments, and taking replies | 8 |
| `borsh`, both ways | 7.5 |
| moving requests by value: about 125 calls of `memcpy` for 200 bytes each, still | 3.6 |
| `CoinTable::warm`, which compares fingerprints with SSE2, still | 3.3 |

In a real but overloaded node of six, a lane also spent a ninth of its time in system calls, and a twentieth on look-ups in the history. The validator's scans of all calls at each tick took 6% of it.

What to try next, in order:

1. Profile six nodes on a quiet machine. They take 105 µs where three overloaded ones take 60, so the fixed cost of turns, entries and wake-ups is probably the largest item. With 24 shards, an entry holds only a few dozen payments.
2. Keep a message's requests as the bytes that arrived, and let the leader queue places in them. That removes most of `borsh` and of the moves, and changes no rule.
3. Let followers apply from the entry's bytes, and write each payment straight into the spool.
4. Only then give a batch one record at the validator, by the rules above.
