# Reading one payment back

- **Decision:** `/record` remembers listings, reads one small row group in one call, and decodes one row.
- **Status:** In use. The aim of 200 µs is missed.
- **Key figure:** A record took 1,201 µs of the servers' CPU, and takes 416.
- **What lost:** Nothing that was built. The remaining steps are below.

## The problem

Each record listed up to nine folders, read 256 KiB, and copied every payment in it. From a spool it decoded a whole page, and a home served only 250 of those a second. It also kept its turn at the archive while it asked the home.

A script asked three nodes over HTTP for random archived mints, for 2.5 s. Files were in memory, builds shared the machine, and the runs with 384 at once were being profiled. Each cell is one run, and counts all the servers' CPU.

| each on top of the last | µs, 384 at once | a second | µs, 24 at once |
| --- | --- | --- | --- |
| 8dd51726 | 1,201 | 3,200 | 1,310 |
| Listings are cached, and one payment is copied | 716 | 3,600 | 1,045 |
| One call for a range, one row decoded, and a shorter turn that begins after the home has answered | 497, 467 | 12,900, 10,800 | 908, 755 |
| Row groups of 64 KiB, and the home is asked from the API's thread | 416 | 11,400 | 830 |
| For comparison, a status in the same runs | 79 to 96 | 13,000 to 18,000 | 172 to 238 |

Smaller row groups cost each payment 1.5 bytes a store, and raised its encoding from 0.57 µs to 0.64.

## What is left

A record is a status, a second question to the home, a read, and a check that the directory is still the same one. Each wakes threads, and before the last row that was the largest part of the profile.
Reaching 200 µs would take a status that brings the serial with it, and one check of the directory for many reads.

## In detail: reading a payment back

The home sends a whole payment from its spool, at up to 250 a second for each node. Otherwise it gives the payment's serial, by which the node finds it in the archive. Below the horizon, the sealed file has the serial.

A payment accepted just before a split stays in the source shard's spool. If the two shards have already moved apart, reading it back waits for the next upload, normally 10 s at most.
In that profile, the archive's threads took 37%, other pooled threads 18%, the API 28% and the lane 15%. So even a read that cost nothing would leave about 200 µs.
