# Huge pages filled a small node after its hoarder had been stopped

Subject: Disks and memory

- **Outcome:** Fixed.
- **Test:** `one_token_cannot_fill_the_ledger_with_small_coins`, unchanged.
- **Cost:** A node that is within 256 MiB of full takes no new huge pages, which costs [up to 6% of CPU](../decisions/flat-memory.md#what-lost). It measures its memory 40 times a second, and not 4.

## How it showed

The test failed once in CI, over a minute after [the quota](token-fills-ledger.md) had stopped the hoarder: another client was told `ledger_full`. Its node has about 170 MiB, and is full at 153.

## The cause

The quota sets 64 MiB aside for buffers. Two things used that up.

- **Huge pages.** Each step of the archive's read-back starts up to 16 threads. Their files had 50 kB each, but every first touch made 2 MiB resident. The node swung by 20 to 40 MiB, as it also did for its first, empty seals.
- **Overshoot.** The hoarder went on until the next measurement, so a quicker machine let it add more.

## The fix

Near its limit a node [forgoes new huge pages](../../crates/server/node/src/footprint.rs), and measures more often. We sampled the test's node every 50 ms, on a machine with a load average of about 200. To see the margin, we also gave it only 130 MiB.

| | most resident, in MiB | passes with 130 MiB |
| --- | --- | --- |
| before | 128 to 146 | 0 of 4 |
| measuring more often, and a purge before the node calls itself full | 131 to 147 | 0 of 4 |
| those, and no new huge pages | 104 to 111 | 4 of 4, with 98 to 100 MiB |
| the same without the purge, as it is now | | 4 of 4, with 95 to 97 MiB |

Measuring more often cut the payments of the first ten seconds from 6.4 MB to 2.1, in one pair of runs.

Our first guess was that the allocator was keeping freed buffers. A purge once took the node from 115 MiB to 77, but it was at 88 a tenth of a second later. It never saved a run, so we removed it.
