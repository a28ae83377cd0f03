# Screening and applying in batches

Subject: Speed

- **Decision:** A leader screens a turn's writes together and packs each at once. Every replica applies the entry from its bytes, through one reused batch. Claims lie in one table, by tag.
- **Status:** In use. We aimed to halve a shard's work, and saved 44% on real nodes. The floor of 3.5 µs is still far off.
- **Key figure:** On three real nodes, a shard's code takes 9.5 to 9.7 µs a payment, where it took 17.2. The three applies take 4.8 to 5.0, against 9.0.
- **What lost:** Prefetches that are spread through other work. Three changes that we kept gained too little to measure.

## The problem

[Small patches](batches.md) had gained a tenth. A leader kept each write until it was applied, noted it in four tables, and made its tags three times. Each follower built a `Payment` for every Commit, and hashed it.

## How we measured

The machine is a virtual 32-core EPYC with IFMA, whose load average was 45 to 150. **No figure here is a capacity or a latency.**

- **Lanes:** `lane_cost 6 50`, with the builds running at once on one core, on three cores. One build took 16 to 21 µs at different times, so each row below is the median gain over the build before it, in one such run.
- **Nodes:** `bench --nodes 3 --set cores=5 --coins 3000000 --rate 100000 --seconds 12`, with files in memory. `perf` took call stacks for 5 s, in one run of each build.

## What each change gained

| change | µs saved in `lane_cost` |
| --- | --- |
| Borrowed steps in a reused batch, tags made once, claims by tag, the ID in the log, and one table of busy coins (5d87c867) | 3.2 |
| Fetching the entry, the leader's rows and the spool's end ahead (4db08b52) | 0.3 |
| Fetching a coin's second bucket only if its first lacks it (5a381300) | 0.4 |
| A claim takes its coin out of the coin table, so a Settle fetches none (54768438) | none: 0.1 saved to 0.9 lost |
| Rows around a ring, with a small index (1aa09fad) | 0.2 |
| Reading inputs and packed names where they lie, and shorter searches for aborts and repeated tags (d9026d6a) | 0.7 |
| **All of those** | **4.4, from 17.7 to 13.2** |

Screening and applying are now 35% of that program's profile, or 4.6 µs, so they were about 9. Its shards have only 10,000 coins each, which hides what a fetch of a coin costs.
We kept the fourth row because it removes 3.4 of a payment's 18 such fetches, but have not measured it on large tables.

| µs a payment on real nodes | signatures | lanes | a shard's code | of which applying | look-ups in the history |
| --- | --- | --- | --- | --- | --- |
| 8dd51726 | 14.1 | 33.0 | 17.2 | 9.0 | 2.0 |
| all the above, the history's index (38dabd92) and gathered prefetches (3d6f6ed2) | 13.7 | 25.9 | 9.5 | 4.8 | 1.3 |
| and spool pages that are not shrunk (cc7c5bfe), and 29 coins to a bucket (cdd8f00b) | 14.1 | 26.4 | 9.7 | 5.0 | 1.2 |
| the same with `MIMALLOC_PURGE_DELAY=-1` | 13.1 | 23.5 | 8.7 | 4.3 | 1.2 |

Signatures did not change, so they show the machine's speed. The later builds also have routing, fewer checkpoints and longer rounds, which must account for some of the gain. A shard's code includes Offers and status queries.
By their own lines in the profiles, gathering the prefetches saved about 0.8 µs on coins, and the history's index 0.3. The smaller bucket saves 2% of the table's memory, by arithmetic.

### These changes alone, on a machine of their own

We ran 2f85087d with and without them, in turns, on 32 cores without IFMA: `bench --nodes 3 --coins 5000000 --rate 200000 --seconds 12`, on disk. **No run of either build held that rate,** and we did not find why.
Refusals count towards the CPU, and the earlier build made more, so the gain of 13 µs in the median is probably too high. The two runs that accepted the full rate took 89.7 and 78.2.

| three runs each | servers' µs a payment | accepted, thousands a second | p99, s | bytes of disk a payment |
| --- | --- | --- | --- | --- |
| before | 94.1, 89.7, 92.3 | 180, 200, 189 | 8.4, 0.15, 5.2 | 2,289, 2,358, 2,365 |
| after | 79.4, 84.4, 78.2 | 172, 183, 200 | 5.6, 3.6, 0.96 | 2,362, 2,651, 2,585 |

### Chains and storms

These had 20 shared cores, and builds with the other changes of that day too. None had a violation.

| scenario | build | result |
| --- | --- | --- |
| `sweep-chain`, offering 50,000 links a second beside 50,000 payments | before [batched calls](batched-calls.md) | 45,619 a second, p99 1,047 ms |
| | 564ac20b | 49,750 a second, p99 45 ms |
| | the same with a narrowest window of 4,096, which we did not keep | 49,736 a second, p99 101 ms |
| `storm`: ms until all rivals are answered, then the same with coins of their own | 8dd51726 | 58, 62, 52; 113, 154, 164 |
| | before batched calls | 34; 183 |
| | 564ac20b | 119, 45; 170, 156 |

The storms' ranges overlap, but the slowest run of each kind is of a new build.

## Why these gained

**A prefetch overlaps with others only in a tight loop.** A throwaway program read 96 random lines of a gigabyte at a time:

| ns a line | small pages | huge pages |
| --- | --- | --- |
| each read waits for the last | 499 | 275 |
| prefetches with 80 instructions between them | 154 | 35 |
| prefetches in a tight loop | 31 | 8 |
| plain reads in a tight loop | 32 | 11 |

So `Fetches` gathers addresses first. [We had met this before](cache-misses.md), and still wrote 5a381300 with the search for the part inside the loop.

**Copying an ID can cost more than hashing it.** Once a byte of a copied array is read, the compiler moves the array in pieces of odd sizes. The next wide load cannot take its value from those stores, and waits for all earlier ones.
Two such loads were the hottest instructions of apply. Views of the bytes have none.

## The log's bytes

A Commit gains 32 bytes for its ID. A Claim has 12 bytes of its tag in place of the owner's 33, and a Settle takes 17 and not 35. For `retail` we calculate 11 bytes fewer in each log.
In `lane_cost` it is 30 more, because all its coins have one owner, which packed to a byte. [Logging the ID lost once](lane-cost.md), when nothing paid for it.
**Real nodes wrote about 230 bytes more for a payment, as the table above shows.** That counts the archive, checkpoints and the padding of writes too, and we have not found which part grew.

## Wrong guesses, and what we did not build

- **That the coins lay on huge pages.** Only 25 to 43% of a node's memory did. We blamed the spool, whose pages were shrunk in place, which returns their tails to the system. Without that it was 51%.
  `strace` then showed thousands of purges of 64 KiB. When part of a huge page that is due for purging has been reused, mimalloc returns the rest piece by piece.
- **Never returning memory.** That keeps all of it on huge pages. It saved a tenth of the lanes' time above, in a run whose signatures were 7% quicker too. But a node of two million coins took 283 MB and not 244, and could never shrink.
  The aim of 40 bytes a coin has no room for it. Parts that each own one huge page would be the real cure.
- **Entries that hold submissions verbatim,** and so need no unpacking. We calculated a quarter more bytes in the log, for about as much CPU as those bytes cost.
- **A follower's spool as places in the log.** Writing the spool takes under 0.2 µs, which is not worth making the log outlive its checkpoints.

## What is left

At this rate an entry holds a few dozen payments, so each batch begins by missing the cache on its tables' own descriptions. The coin table takes about 2 µs, the history's recent rows 0.8, and status queries that read from disk 0.5.
No other line has more than 0.3. Raft and its envelopes take a further 3.4 µs, nearly all of it for each message and not for each payment.

## Checks

The claims model applies each write through a real entry, and passes. So did 140 seeds of the simulator, on three of these builds. It catches all 25 bugs that can be planted in the ledger.
A shard now stops if it is given another's entry while it leads, since its table of busy coins would miss those claims. Two tests had used a leader as their follower.

## In detail: inside a shard

A shard's work is mostly waiting for memory, so every stage takes up to 64 writes at once and fetches what they need together.

1. **Screening.** The leader makes the tags of a turn's writes, and judges each against its state and its queue. That only keeps hopeless writes out of the log.
2. **The entry.** A write that passes is packed at once, and the leader keeps only who waits for it. The log names a claimed coin by its tag.
   Validators name it by its ID, so the leader keeps a [table from one to the other](../../crates/core/ledger/src/proposer/busy.rs).
3. **Apply.** Every replica, the leader included, unpacks the entry into a reused [batch](../../crates/core/ledger/src/entry/batch.rs) and judges each write again, by the same function.
   A Claim moves its coin from the table of free coins to that of claims. A Settle deletes it there, and a Release moves it back.
