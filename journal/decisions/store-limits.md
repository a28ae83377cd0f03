# Our use of object stores, against their limits

Subject: The archive

- **Decision:** Pace all of a process's requests once a store answers 503 or 429. Test at `init` what a store can get wrong, and refuse bad settings with their cause.
- **Status:** In use.
- **Key figure:** On simulated time, 50 tasks make 25,000 requests in 10 s, and under 120 while those are refused.
- **What lost:** More retries of each request, which add load and delay the alarms.

## The problem

`object_store` pauses between the three tries of one request, but uploads, read-backs, probes, scrubs and look-ups each begin another. Nothing made a node as a whole slow down.
The gap between requests now doubles with each refusal, up to 250 ms, and falls to a quarter with any other answer. It falls faster than it rises, so that
[one file that always gets 503](../fixed-bugs/unreadable-file.md) does not slow the rest.

## The limits

We read MinIO's page of limits. The rows for S3 and GCS are from excerpts and from memory, and neither service was run.

| limit | our use | what we did |
| --- | --- | --- |
| Names of 1,024 bytes, and 255 between slashes in MinIO | Ours are under 256 in all | A prefix over 768 bytes is refused. |
| 5 GB in one PUT to S3 | A segment has at most 32 MiB of payments | Nothing. |
| 1,000 names in a page of a listing | Listings go page by page | Nothing. |
| MinIO has no object whose name is also a folder | We have none | Nothing. |
| About 3,500 writes and 5,500 reads a second for a prefix of S3, then 503 | Look-ups can make 2,000 reads a second at each node | The pace above. |
| 10,000 versions of an object in MinIO | Receipts, idle watermarks and witnesses' copies are replaced thousands of times a day | The manual says not to version the bucket. |
| Listings that show a write at once | Needed to find segments and marks | `init` tests it. A cache that lagged by 2 s had passed every check. |
| GCS does not take `If-None-Match: *` for a create, and allows one write a second to a name | We need the first | `init` refuses any store that overwrites. We have no native client for GCS. |

## Errors

A plain `http://` endpoint and a machine with no root certificates both gave only "builder error". The first is now checked by name, and every error of a store carries its chain of causes.

## A delay for measurements

`archive_delay_ms` sleeps before each call to a store, for `bench --store-latency-ms`. A directory makes more calls than a bucket, since it checks its mount after each, so this is slightly harsher than a distant bucket.
