# The archive's checks ran at the pace of its uploads, however quick or slow

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `the_stores_are_compared_at_their_own_pace_however_seldom_shards_upload`. No test measures the processor time.
- **Cost:** With `archive_interval_s` under 10, a file that one store has lost or damaged is found no sooner than with the default.

## How it showed

In [an overloaded cluster](../open-bugs/stale-copies-pile-up.md) of six nodes on one core, which uploaded every 3 s, the archive's threads took a third of that core even when the load had ended.
We traced an idle node of such a cluster, with 48 shards. Most of its system calls were for comparing the stores' listings, which looks at each file twice.

## The cause

Three checks run for ever: the walk of each shard's files, the comparison of listings, and the scrub. All paused for a fiftieth of `archive_interval_s` after each request.
At 3 s they did over three times the work that the documents state. At the largest setting they made one request in 72 s, so a lost file could stay unrestored for hours.

## The fix

The comparison and the scrub make five requests a second, whatever the interval is. The scrub still hurries if its deadline needs it. The walk is never slower than that, and still hurries for a short interval, since it must keep ahead of new segments.

In one profile of each version, on the same idle cluster, the archive's threads of all six nodes took 14% of a core, against 20%. The rest includes the walk, and about 55 threads that a node starts each second, since
[idle ones end after 20 ms](../decisions/flat-memory.md). We changed neither, and did not run the schedule `overload` again.

## Review

An independent reviewer read the fix, and found no fault. With the default interval no pace has changed.
