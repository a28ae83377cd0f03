# Cache misses in a replica

Subject: Speed

- **Decision:** Before a replica applies an entry, it prefetches the claims and the queued writes that the entry needs.
- **Status:** It stands. We aimed to save 10 µs a payment on replicas and found 1.5, which is too little to show in a whole cluster on this machine.
  Prefetching across a turn's messages [won later](lane-cost.md), measured on a larger cluster.
- **Key figure:** The ledger's work on three replicas fell from 13.1 to 11.7 µs a payment, with cold caches.
- **What lost:** Prefetch instructions for coins, dense maps, prefetching across a turn's messages, and three layers in front of the allocator.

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
| **prefetching claims, queued writes, and the inputs of an Offer as its grant arrives** (3217c46) | 4.44 | 0.31 | 2.69 | 4.21 | **11.66** |
| `indexmap` for claims, Offers and the proposer's tables | 4.73 | 0.43 | 3.34 | 5.36 | 13.86 |
| both | 4.49 | 0.31 | 2.92 | 4.28 | 12.00 |

We expected dense maps to win, since a new entry lands on a warm line. We suppose that their second look-up, through the index, costs more than that saves.

## What else gained nothing

- **Prefetch instructions for coins**, issued as each tag is made, so that the misses would hide behind SipHash. In a real cluster this took about twice the time of the
  tight loop of reads that we have (3.5 against 1.7 µs, in one pair of runs). The samples fell on the instruction itself. It seems to wait for the page walk, and only a tight loop overlaps walks.
- **Prefetching a whole turn's requests together**, and not four at a time: screening took 4.1 µs against 4.5, but the later steps were slower in that run by more.
- **Huge pages** were in use already: mimalloc asks for them.
- **Never returning memory** (`MIMALLOC_PURGE_DELAY=-1`) halved the clearing of pages in one run. That is about half a microsecond, and a node must be able to shrink.

## The allocator is not as dear as it looks

In a profile, mimalloc takes up to a ninth of a node's user time. Five sixths of the samples in its fast path fall on one read, of the link in a free block that has left the cache.
We tried three layers in front of it, each beside an unchanged cluster on the same cores:
`tollgate bench --nodes 3 --coins 1500000 --rate 8000 --set cores=2 --discard-archive`, under `perf record`. Compare only within a group of rows.

| µs a payment | in the allocator | copying | all user time |
| --- | --- | --- | --- |
| mimalloc alone | 10.1 | 8.1 | 103 |
| prefetching the next free block | 7.6 | 8.9 | 107 |
| a linked list for each thread and size, last freed first | 6.8 | 7.5 | 99 |
| | | | |
| mimalloc alone, two clusters | 15.7, 16.3 | 9.1, 9.4 | 142, 147 |
| an array for each thread and size, which never reads a free block | 8.5, 8.3 | 10.8, 10.7 | 144, 143 |

The allocator's share halves, and the total stays. We take it that whoever first uses the block pays for the miss instead. The linked list's lead is no more than
the drift between clusters, and an earlier run showed none. So we kept none of this `unsafe` code. Making fewer allocations might help; making them faster did not.

## What is left

No function of a replica takes more than a twentieth of a node's user time. The largest is fetching coins, at one page walk for each coin on each replica.
Then come making a claim, the scan of claims every 100 ms, and indexing the history, at under a microsecond each. We did not change the log's bytes, Raft's messages or the archive.
