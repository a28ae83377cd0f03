# Spreading uploads over time

Subject: The archive

- **Decision:** A node begins large uploads at no more than twice their recent rate.
- **Status:** Replaced by [phases and direct writes](background-writes.md).
- **Key figure:** At 150,000 payments a second, p99 fell from 132–137 ms to 77–90.
- **What lost:** Writing segments directly or in synced steps, and one upload at a time.

## The problem

With witnesses no answer waits for the archive, and yet the main job missed its 100 ms. At 0a807e50, with 10 million coins for 30 s, p99 was 174, 126 and 126 ms. With `--discard-archive`, in turns with those, it was 122, 105 and 62.
The host took up to three cores away in the first two pairs, and almost none in the last. In that pair the slowest percent spent 63 ms in syncs, against 15.

Load is even, so every shard reaches 8 MiB at the same moment. Six nodes then encode and write up to 48 files at once, on the disk of the logs and the witnesses.

## The options

The commit "Try four ways of making uploads steady" has them all, chosen by a variable. They took turns on a quiet 32-core EPYC without IFMA, with `bench --nodes 6 --coins 4000000 --rate 150000 --seconds 22`.
The median was 39 to 45 ms in every run, and a payment took 107 to 118 µs of CPU.

| each by itself | p99, ms | p99.9, ms | the slowest percent's ms in syncs |
| --- | --- | --- | --- |
| As before | 137, 132, 137 | 218, 195, 172 | 50, 76, 65 |
| **Uploads spaced out** | **77, 86, 90** | 95, 122, 110 | 23, 23, 30 |
| `O_DIRECT` from one reused buffer of 512 KiB, one file at a time | 91, 92, 116 | 126, 125, 145 | 31, 31, 43 |
| Buffered steps of 512 KiB, each synced and dropped from the cache | 96, 95, 97 | 114, 112, 121 | 31, 30, 34 |
| One upload at a time | 89, 117, 130 | 115, 180, 168 | 30, 46, 53 |
| Spaced out, and `O_DIRECT` | 81, 82, 106 | 107, 100, 145 | 25, 26, 42 |

We had expected direct writes to win, by sparing the faults on fresh memory. They saved no CPU that we could see, and added nothing to spacing. Spacing needs no writer of our own beside `object_store`, and applies to buckets too.

The trial spaced every upload. The code spaces only those of 2,000 records or more, so that hundreds of quiet shards do not wait for each other.
