# What a commit waits for on a small machine

Subject: Speed

- **Decision:** The log's thread goes first like the lanes, and background work last. A follower syncs before it applies. A growing log finds its next file stamped. Followers make two thirds of a team's uploads.
- **Status:** In use. A commit's replication is still twice its floor, or more.
- **Key figure:** On 63 two-core machines a write of the log takes 0.8 ms and one flush, where it took 1.3 to 2 ms and two.
- **What lost:** Direct writes to the log, a short time slice, asking only two witnesses, and polling only the replicas that have work. Pacing uploads could not be built.

## The floor

An entry commits after two round trips and two syncs in a row, the follower's and a witness's. With round trips of 2 ms and syncs of 0.8, that is 5.6 ms. A team's leader writes five packets a beat for it, and reads five.
Each node syncs once a beat for all its shards, and a leader's marks for them all already share one request.

With team leaders, at 300,000 payments a second, the traces had 14 to 17 ms at the median. Profiles of those machines showed where the rest went.

| finding | change |
| --- | --- |
| The log's thread ran for 0.05 to 0.09 of a core, and waited 0.15 to 0.30 for one. It had the priority of a checkpoint. | It has the lanes' priority. Checkpoints, history and the archive go after the signatures. |
| Every write took two flushes, since a log grows for its first minute or more. | A thread stamps the next file beforehand, if half a file takes over 0.5 s to fill. |
| Half of that thread's time was the kernel clearing fresh pages for the page cache. | Synced pages leave the cache after a mebibyte, unless a member is behind. |
| A follower applied the last entries before its disk got the next. | It hands over the write first. |
| A quarter of the archive's time was clearing pages too. Each step of an upload ran on a new thread, with a new heap. | Those steps have a thread that lasts. |
| A team's leader uploaded all its payments, to both stores. | [Deputies](../../crates/core/lane/src/deputies.rs). |
| An entry waited for the mark before its own. | [Marks overlap](overlapping-marks.md). |

## Figures

Medians over the 18 leaders of 63 two-core machines. **Each column is one run, on other hosts and with other changes between them,** so only large differences mean anything. The second has no deputies.

| | before, at 300,000 a second | after, at 400,000 |
| --- | --- | --- |
| flushes a second | 276 | 116 |
| the log's thread: running; waiting for a core | 0.05; 0.15 | 0.04; 0.06 |
| its wakes a second | 1,040 | 600 (one leader) |
| a commit's sync and replication at the median, ms | 14 to 17 | 11.8 |
| the archive, µs a payment in a profile | about 11 (without team leaders) | 5 |
| MB written a second | 10.7 | 16.5 |

The changes were not measured apart. Nor did priority alone help: in turns on one cluster, a real-time log thread took the median second's p99 from 174 to 167 ms, which is noise. So we credit the flush and the pages.
With deputies, at 500,000 a second, 52 of the 54 nodes each wrote 4.7 to 5.6 MB a second to the stores, on about 0.03 of a core. Without, at 400,000, a leader that kept its place wrote 12.5 on 0.07. Their effect on latency was not measured.

**The price** is that a growing log is written twice: 380 MB more in that run, and then nothing. A restart also reads the log from the disk, and no longer from the cache.

Two probes on a shared machine guided us. On one busy core, a thread that wakes waited 680 µs at the 90th percentile, and 40 with niceness −15. A write of 80 KiB with its sync took 0.31 ms over old blocks, and 0.75 ms in a growing file.

## What lost

- **A short time slice** (`sched_setattr`, 300 µs) gained nothing in the first probe, with or without the niceness.
- **Direct writes** took 0.32 to 0.34 ms in the second, and more CPU.
- **Less work for each shard.** With 30 shards a team, an entry cost about 85 µs across its team, spread over a hundred functions that each miss the cache. But a team of a large cluster has three shards, and there `multiraft` is 0.01 of a leader's core.
  Skipping idle replicas could have saved a fiftieth of a lane with 30, by estimate. We built none of it.
- **Old statuses off the lane.** A lane already does not wait for the disk, and all of history was under 1% of it. Another thread would cost more in wakes.
- **Only two witnesses, or one follower, for each beat** would save two of a leader's 60 or more packets a beat. But the quicker of two is what hides a starved machine. Not tried.

## What is left

Replication was 9 to 13 ms at the median, and 34 to 38 in the slowest percent. The disks no longer explain that. We suspect the leader's lane, which runs or waits for four fifths of the time, and the uploads:
each sends 6 MB to each store at the link's full speed, through the same queues as the appends. `object_store` gives no way to pace a body or to reach its socket, so that needs an HTTP client of our own. First stop the stores for some seconds under load, and compare.

## A slow store, and a full ledger

Both are single runs on a crowded machine with one shared disk.

- Three nodes took 28,000 payments a second for 40 s while every call to a store took 1.5 s, so that the stores took about a twentieth of the rate. They accepted 27,936 a second, and their spools spilled.
  The p99 was 680 ms. We had no run without the delay beside it, so we do not know how much of that was the spilling. That build had none of these changes.
- One node with `cores = 2` and otherwise the defaults of that time imported 110 million coins in 54 s, and split them into 48 shards. It then held 14,000 payments a second for a minute, through checkpoints, with a p99 of 36 ms and 36 bytes a coin.
  A restart took 23 s and 3.6 GB, of which 13 s went on opening 4.9 GB of log. That reads every file twice, on one thread.

Forty-eight shards would cost a team about half a core at a beat of 7 ms, by the figure above. So `split_coins` is now 32 million and not 4, which leaves six. A split moves whole parts of the coin table, so its pause does not grow with the shard.
A snapshot that replaces a state takes a second copy of up to two shards, 1.1 GB at that size. Founding with one shard a team gained 10 ms and 4 µs in single runs on 63 machines. It is not the default, since a later shard shares its source's lane, and `init` does not know the machines' sizes.

## In detail: deputies

- A shard's deputy is the voter whose rank among the voters is the shard's among its lane's shards, so a third stay with the leader. It takes format 27, team leaders, a spool of 2 MiB, and no voter 64 entries behind.
- The deputy uploads only if it follows that leader, has caught up, and has the same front and cut. It has the file witnessed by a majority before it answers.
- After a refusal, a failure or 3 s of silence, the leader tries by itself a second later. It uses no deputy until 30 s after its own next success, since only that ends its alarm.
