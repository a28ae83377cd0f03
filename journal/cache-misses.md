# Cache misses in a replica

- **Decision:** Before a replica applies an entry, it prefetches the claims and the queued writes that the entry needs.
- **Status:** It stands.
- **Key figure:** The ledger's work on three replicas fell from 13.1 to 11.7 µs a payment, with cold caches.
- **What lost:** Prefetch instructions for coins, dense maps, and prefetching across a turn's messages.

## The problem

On 63 two-core machines at 500,000 payments a second, CPU time set p99. A lane there takes a turn every few milliseconds, and finds its caches cold.
Settling a claim, removing it and making it took 3.7 µs a payment, nearly all of it waiting for one line of a hash table after another.

## How we measured

All figures are from a shared 32-core EPYC virtual machine without hardware counters, on which one program's times varied by half from run to run.
So we wrote a throwaway program with one leader and two followers of 1.5 million coins. Each turn takes 32 Offers, 32 Claims and the grants and Settles of
earlier turns, after 1.5 MB of scattered writes. All variants ran **at once on the same core**, and each reported its median turn. On five cores they ranked alike,
though the cores differed by a quarter. Only the winner was committed.

| µs a payment, median of five cores | screening | encoding | leader's apply | two followers | in all |
| --- | --- | --- | --- | --- | --- |
| ef07dc8 | 4.59 | 0.43 | 3.12 | 5.00 | 13.14 |
| **prefetching claims, queued writes, and the inputs of an Offer as its grant arrives** | 4.44 | 0.31 | 2.69 | 4.21 | **11.66** |
| `indexmap` for claims, Offers and the proposer's tables | 4.73 | 0.43 | 3.34 | 5.36 | 13.86 |
| both | 4.49 | 0.31 | 2.92 | 4.28 | 12.00 |

We expected dense maps to win, since a new entry lands on a warm line. We suppose that their second look-up, through the index, costs more than that saves.

## What else gained nothing

- **Prefetch instructions for coins**, issued as each tag is made, so that the misses would hide behind SipHash. In a real cluster this took about twice the time of the
  tight loop of reads that we have (3.5 against 1.7 µs, in one pair of runs). The samples fell on the instruction itself. It seems to wait for the page walk, and only a tight loop overlaps walks.
- **Prefetching a whole turn's requests together**, and not four at a time: screening took 4.1 µs against 4.5, but the later steps were slower in that run by more.
- **Huge pages** were in use already: mimalloc asks for them.
