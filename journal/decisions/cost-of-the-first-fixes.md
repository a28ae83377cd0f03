# What the first fixes after 1.2.0 cost the main job

Subject: Speed

- **Decision:** Keep them. The medians show no cost.
- **Status:** One run of three was far worse, and is not explained.
- **Key figure:** 100 µs of CPU for a payment, before and after.
- **What lost:** Nothing.

The README's benchmark, with six nodes, 20 million coins and 150,000 payments a second for 60 s, ran in turns on a machine of 32 cores (AMD EPYC) that did nothing else. No run had a violation.

| turn | build | accepted a second | p50, ms | p99, ms | CPU for each, µs | wait for the host's processors, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 1.2.0 | 149,856 | 34 | 200 | 103 | 134 |
| 1 | 5653a29c | 150,003 | 29 | 203 | 100 | 49 |
| 2 | 1.2.0 | 150,009 | 29 | 187 | 99 | 67 |
| 2 | 5653a29c | 150,045 | 26 | 182 | 95 | 38 |
| 3 | 1.2.0 | 150,018 | 28 | 105 | 100 | 51 |
| 3 | 5653a29c | 146,608 | 38 | **2,408** | 102 | 224 |

The last run waited longest for its host, but that does not show that the wait was the cause. Its logs were not kept.

We first suspected that [followers with slow disks had dropped entries](../fixed-bugs/needed-replica-waits-for-its-pages.md). That is unlikely to be the cause:

- Two followers can both do so, and their shard then commits nothing. But in the simulator it commits within 200 ms of either having room (`two_followers_that_have_dropped_entries_are_sent_them_as_soon_as_one_has_room`).
- It takes 64 MiB of waiting pages. These nodes had two lanes, whose checkpoints can queue 48. The rest must come from spools that spill, and by our estimate the archive must stall for 6 to 8 s before that. Such a node also logs a warning, so keep the logs next time.
