# A log that overwrites

Subject: Disks and memory

- **Decision:** A write that passes the zeros ahead of the log's end adds more, for about 64 writes and at most 2 MiB. They share its sync. Old files are not reused.
- **Status:** In use since 7d47fb2.
- **Key figure:** With writes of 32 kB on ext4, 7 syncs in 100 commit the file system's journal, where every one did.
- **What lost:** Reusing old files, and spare files that another thread fills. Both were rejected by argument, and not built.

## The problem

A write to a new block changes the file's metadata, even if `fallocate` has reserved the block. Its sync then commits the file system's journal,
which takes a second flush of the disk and wakes the journal's thread. On small virtual machines, such a sync took about three times as long as
one that overwrites, and three times the context switches.

We had [measured this once](disk-io.md) and found little to gain. That disk had no journal, and most servers' disks have one.

## The options

| option | verdict |
| --- | --- |
| Reuse purged files, as `raft-engine` can. | It writes nothing extra. But old records then follow the log's end, and [recovery](damaged-logs.md) could no longer tell a clean end from a torn or damaged write without a new end mark. Those old bytes are partly chosen by clients, and only a CRC and the file's number keep them from parsing. Files are also purged in bursts after checkpoints, so a node would have to hold gigabytes of spares, and a new node would have none. |
| Fill a spare file with zeros on another thread. | It writes as much as the chosen option, and needs a thread, a pace, syncs of its own and 32 MiB more of disk. The first file after each start would gain nothing. |
| **Write zeros ahead, in the log's own write.** | Chosen. It gains from the second write on, and an idle node writes only kilobytes. A reader sees the same bytes as before, since reserved room reads as zeros too. So no rule of recovery changes. |

The price is that the log's bytes reach the disk twice, and that the sync which carries the zeros is slower than before. So a write of more than 128 KiB
adds no zeros. That limit is an estimate.

## What the disk is asked to do

`cargo run --release -p tollgate-storage --example log -- --seconds 3 --lanes 1 --gap-ms 6 --checkpoint-mib 0 --entry-bytes N --dir DIR`, on ext4 with a journal,
on a loop device. Each write has four entries. The counts are the kernel's, for one run of 444 to 488 syncs.

| a write | journal commits, before → after | flushes | MB written |
| --- | --- | --- | --- |
| 4 kB | 508 → 34 | 1,032 → 564 | 10 → 7 |
| 32 kB | 470 → 33 | 955 → 551 | 27 → 33 |
| 96 kB | 470 → 50 | 957 → 548 | 55 → 93 |

The machine was too busy for times or context switches to mean anything. The example prints both, and they have yet to be taken on a quiet one.

A round costs one `fdatasync`, before and after. In three seconds under load, `strace` showed a node of 3d41e86 making 641 writes and 641 syncs of the log, and 12 syncs of
the file `synced`, on another thread. The round that begins a new file, once in 32 MiB, costs four more.

## What changes for recovery

Nothing in the rules, though the engine's rewrite queue [had to be synced more often](../fixed-bugs/before-f27bd9e.md#found-by-attacking-the-second-reviews-fixes). But a journal used to hide an unfinished write, since the new blocks read as zeros until the commit. Now its blocks show as soon as they
reach the disk. So we expect a power cut to leave a visibly torn write more often, and with it a [doubt](damaged-logs.md) that a vouch must name.

The tests of damage, kills and torn writes, and the fuzz target, all write their logs this way. `log_end.rs` adds a log of several allocations and files, whose writes lie on both sides of 128 KiB.

## On separate machines

On 63 two-core machines at 500,000 a second, taking the zeros out of the whole raised the median from 66 to 74 ms and the 90th percentile from 97 to 115 ms, and a machine was busy for 6% of a core more
([group B](fewer-turns.md#how-we-measured)). Writing zeros for records of any size was no better than the limit of 128 KiB. With six nodes on one large machine, we could measure no difference.
