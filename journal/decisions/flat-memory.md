# Why a node's memory kept growing

Subject: Disks and memory

- **Decision:** The archive's idle threads end after 20 ms, and mimalloc is built without its offset for large blocks. Huge pages stay on.
- **Status:** In use. A node that is sized for 32 cores meets 40 bytes a coin in a 30-second run, but not for good.
- **Key figure:** In the fifteenth minute of a soak a node takes 197 to 219 MiB, where it took 435. Its live objects take 60 to 70 MiB.
- **What lost:** Doing without huge pages, returning gaps all the time, and a limit on the number of threads.

[Two aims were at risk](a-full-node.md#memory): flat memory in a soak, and 40 bytes a coin. We began at ba86528. The machine had 32 cores and a load average of 20 to 120, and each figure is from one run.

```sh
tollgate bench --workload workloads/steady.toml --nodes 3 --shards 3 --set cores=2 --coins 1000000 --rate 10000 --expire-after 60 --seconds 900
tollgate bench --nodes 1 --coins 10000000 --idle-coins 90000000 --rate 24000 --seconds 40 --json
```

## We found no leak

mimalloc has a heap profiler. With `MIMALLOC_PROFILE=/some/prefix MIMALLOC_PROFILE_TIME_INTERVAL=20` it writes files that `pprof` reads. All processes of a local cluster write the same names, so each file shows one of them.

Live objects took 59 MiB in the third minute, 59 in the seventh, 62 in the eleventh, and 63 to 72 from the thirteenth on. Meanwhile resident memory went from 365 to 521 MiB. History's filters were level from the fifth minute, at about 5 MiB. Only the ring of
recent spans still grew, towards its limit of 6 MiB. We had suspected the archive's caches, and they did not show in the profile.

## The archive's threads

Tokio starts a thread for blocking work whenever none is idle, and ends one that has been idle for 10 s. But the idle ones take turns, so a trickle of work keeps all the threads of a burst alive. A node with 3 shards
had 29, and one with 48 shards had 266. Each has a heap with partly used pages of every size. Linux then slowly fills the gaps between those to make huge pages, which we take to be the growth: the memory on huge pages rose from 97 to 350 MiB.

Since 17b1d20 an idle thread ends after 20 ms. We did not limit their number, because calls to a mount that hangs would then take them all, and reads of the spool would wait too.

| a node's mean memory in MiB, in minute | 3 | 5 | 10 | 15 | threads |
| --- | --- | --- | --- | --- | --- |
| before, with the profiler on | 365 | 428 | 498 | 521 | 48 |
| before, [without it](a-full-node.md#a-short-soak) | | 357 | 404 | 435 | |
| 17b1d20 | 185 | 185 | 197 | 197 | 15 |
| 17b1d20 again; the load average reached 120 after the eighth minute | 193 | 203 | 214 | 219 | 15 |

The last run went on for 22 minutes. It averaged 219 MiB in minutes 11 to 15, and 220 in minutes 18 to 22. By `/proc/PID/pagemap`, filling all the gaps that are left would add 2 to 6%.

## The full soak

At 84d5d23 we ran the 30 minutes: `tollgate bench --workload workloads/steady.toml --nodes 3 --shards 3 --set cores=2 --coins 1000000 --rate 10000 --expire-after 60 --seconds 1800`. No answer was wrong.

| all three nodes | minutes 10 to 15 | the last five | |
| --- | --- | --- | --- |
| memory | 599 MiB | 609 MiB | +1.7% |
| disk | 697 MiB | 709 MiB | +1.8% |
| CPU a payment | 175 µs | 202 µs | +16% |

The CPU figure proves nothing either way. The machine was full of other work, which changed during the run, and single minutes ranged from 150 to 219 µs with no trend: the first five averaged 184. It needs a quiet machine.

## 100 million coins

Live objects take about 32 bytes a coin, of which the table is 29.6.

The table rounds its parts to 64 KiB, and we believed that this wasted nothing. But mimalloc rounds first, and then adds up to 4 KiB so that blocks begin in different cache sets. So every part took a further 64 KiB.
`.cargo/config.toml` now switches that off. Four pairs of clusters, run side by side, differed by +1, −2, −1 and +6% in CPU a payment. The machine was overloaded, so that shows only that the cost is not large.

| bytes a coin | after 30 to 40 s of `retail` | after 300 s of `steady` |
| --- | --- | --- |
| before | [43.6](a-full-node.md#memory); 55 with 266 threads and the profiler on | |
| 17b1d20 | 40.8 | 45.2 |
| and no offset, as it is now | **38.2** (30 s) | 39.6, in a run that fell behind; we expect about 43 otherwise |
| 17b1d20 with `MIMALLOC_ALLOW_THP=1`, which returns small gaps | 37.0 | 40.6 |
| 17b1d20 with `MIMALLOC_ALLOW_THP=0`, without huge pages | 36.0, in a run that fell behind | |

Two things make such a node grow after the import:

- **Linux fills the gaps** that the table's growth left. It does so at a fixed pace for the whole machine, so the figure depends on what else runs.
- **The log's index** takes memory for every entry until a checkpoint. With 48 lightly loaded shards an entry holds about one payment, and the index had reached 126 MiB within 40 s. Counting each entry as 1 KiB towards a
  checkpoint, and not 128 bytes, would bound it at the price of more checkpoints. We did not try that.

## What lost

- **No huge pages.** The soak took 122 to 135 MiB. But in three pairs of clusters, side by side at 40,000 payments a second, CPU a payment rose by 5.5, 4.4 and 8.5%.
- **Returning small gaps all the time.** The soak took about 155 MiB, but most huge pages were broken up, and Linux could have added up to half again by mending them. We have no sound figure for its CPU.
