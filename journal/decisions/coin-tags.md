# A coin in 24 bytes

Subject: Disks and memory

- **Decision:** A shard keeps a keyed 16-byte tag and the amount for each coin, in a sorted list of bucketed hash tables.
- **Status:** In use since 2eac7ab. A look-up by coin ID alone now has to [read the parent payment](horizon.md#reading-a-payment-back).
- **Key figure:** A whole node takes 40.5 bytes a coin on 70 million, and [39 to 46 on 100 million](costs.md#memory-on-100-million-coins). It took 95.
- **What lost:** Whole coins in memory, whole coins on disk, BLAKE3 and HMAC for the tag, and a table for each slot.

## The problem

Three copies of 4 billion [whole coins](../retired/coin-memory.md) need 1.4 TB, and a node took 24 to 58 s to restart with 10 million. But an
input already states its coin's owner and amount. A shard needs only enough to check that statement.

All times below are one thread's CPU on a shared EPYC virtual machine with a load average of 15 to 45, so repeats differ by up to half.
Figures in one row ran at the same time or back to back. `crates/core/coins/examples/table.rs` measures the table. The losers are in
`examples/rivals.rs` at 6818486.

## Whole coins on disk

This alternative keeps a small index in memory and reads each input from a file. We measured only the read, which is a lower bound: there
was no index, no writing and no compaction.

| for one input, of 10 million coins | CPU | waiting included |
| --- | --- | --- |
| a read from the page cache | 0.8 µs | 0.8 µs |
| a read from the device | 26 µs | 51–72 µs |
| the table of tags, for spending one coin and creating another | 0.25 µs | |

The first row needs 74 bytes of cache a coin, which defeats the purpose. The second, on three replicas with two inputs, is about twice the
CPU of a whole payment today, and makes a lane wait for the disk. The alternative's one merit is that it can look a coin up by its ID.

## The tag

| a MAC of 62 bytes | ns | |
| --- | --- | --- |
| SipHash-2-4, 128-bit output | 29 | chosen: a standard keyed function that needs no special instructions |
| SipHash-1-3 | 20 | meant for hash tables; money should not rest on the smaller margin |
| keyed BLAKE3 | 105 | |
| HMAC-SHA-256 | 166 | with SHA instructions |

A tag is the ID's 32-bit prefix, which is what shards divide by, and 96 bits of MAC. One of those bits is given up so that a fingerprint is
never zero. A made-up input matches a given coin with a chance of 2⁻⁹⁵, and each guess takes a request. SipHash promises nothing to
someone who has the key, so the key is a secret: `tollgate init` draws it, and it reaches nodes in the genesis. We considered a key for each
shard, set by its first log entry. That needs a new kind of write and a state before the key, and hides nothing more.

Even a match cannot create money. The amount is compared in the clear, no two claims may have one tag, and a Commit may not name one
tag twice. The tests of that forge their tags. Claims are found by coin ID as well, since Settle and Release would otherwise have to
carry the owner, which is 32 more bytes in the log for each.

## The table

Tags sort by prefix and then by keyed bits. So the table is a sorted list of **parts**, each a hash table for a range of tags, which is divided at
60,000 coins. Slots play no role, and a crowded slot or prefix needs no special case. A table for each slot, as before, would grow 65,536
small blocks in step through the allocator's sizes, which had cost us [70 bytes a coin](../retired/coin-memory.md#why-it-was-so-large) once.

A bucket has one cache line of 31 fingerprints and then 31 cells of 22 bytes. Removing a coin moves nothing. A part is rebuilt at 82% full
when it leaves the band from 70% to 88%. An earlier trial of linear probing in order of hash took 340 to 380 ns without tags or growth,
so we did not build that again.

| ns to spend one coin and create one | whole coins | tags | |
| --- | --- | --- | --- |
| first version, 10 million | 468 | 519 | the compiler made poor vector code of the fingerprint search |
| with the `wide` crate, 20 million | 426 | 546 | inserting looked for a duplicate, through buckets that were not prefetched |
| without that search, 20 million | 456 | 317 | 381 if only the first bucket is prefetched |
| the same, 10 million; 100 million (6818486) | 386; 602 | 249; 721 | the binary search for the part now showed |
| parts found by stride, 40 million (e9ae583) | 444 | **261** | 620 without it, in the same minute |

Dropping the search for a duplicate also gave the better rule. Two coins with one tag are both kept, and every look-up names the tag and
the amount, so no answer depends on which a replica meets first.

We first meant to capture by sharing parts and copying them on write. Payments are spread evenly, so every part would be copied in the
first moments, and memory would double. A part that awaits capture has one bit for each new coin and a list of the spent ones instead.

| | 10 million, all in one slot | 100 million |
| --- | --- | --- |
| bytes a coin, in the table; in the process | 29.7; 33.1 | 29.7; 32.9 |
| longest 1,024 coins while growing; steady; shrinking | 3.5; 1.9; 3.0 ms | 11–19; 2.4; 39–48 ms |
| longest step of a capture; a split | 5.6; 0.8 ms | 8.5; 0.6 ms |
| restoring | 0.72 s | 5.8–6.7 s |
| bytes a coin in the process after three quarters are spent | 54 | 60 |

Restoring 10 million took from 0.2 s to 0.7 s. The slow runs seem to be those whose memory the virtual machine had never touched. We did not trace
the 39 ms step; we suspect the allocator, which returns gigabytes at once on whichever thread next calls it.

The table gives memory back at once, but the allocator returns only whole huge pages, after four seconds. With
`MIMALLOC_ARENA_PURGE_MIN_SIZE=64` the last row was 39 instead of 51 on 20 million coins. Without huge pages a spend took a quarter longer. So we
kept the default. A node [returns the gaps now and then](costs.md#returning-memory), and counts what is left as free.

## In a node

`tollgate bench --workload retail --nodes 1 --coins N --rate 20000 --json` at 2eac7ab, one short run each, before payments were spooled:

| coins | all resident memory | bytes a coin |
| --- | --- | --- |
| 30 million | 1.45 GB | 48.4 |
| 70 million | 2.84 GB | 40.5 |

That is 34.6 bytes for each further coin, history's filters included, and 0.41 GB whatever the size. It predicts 38.8 on 100 million, against an
aim of 40. We stopped a run of that size before its import had ended, for want of disk, and [later runs](costs.md#memory-on-100-million-coins) took more.

## What it cost

- A shard cannot tell a spent coin from one with another owner. `input_spent` and `wrong_owner` became `spent_or_missing`.
- A look-up states the owner and the amount, so a payer tells the payee the amount as well as the coin's ID.
- A Settle for a coin that nobody has claimed used to stop the replica if the coin was there. It now does nothing, since an ID alone finds no coin.
- An audit reads running sums, so it no longer holds up a lane. Each part checks its sums against its coins when it is rebuilt or captured.
- The attack `awaited-checkpoint` counted on the size of a checkpoint, and stopped catching its planted bug. Its rates are now scaled by 24/74.
