# Catching up on what is left over, or first if the majority waits

Subject: Replication, splits and moves

- **Decision:** A member that no commit waits for gets old entries at a rate that falls as the leader's load rises. One that the majority needs gets them at once, and stores them before it applies them.
- **Status:** In use.
- **Key figure:** When a node returned after 20 s and its partner died, the slowest payment took 2.5 and 3.5 s, against 4.8 and 4.4. **The aim of 2 s is missed, and the pace has shown no gain.**
- **What lost:** A fixed number of reads in each turn, which was no limit on a busy lane.

## The problem

A zone that came back after 30 s at 500,000 payments a second cost the slowest payment 3.6 s, and the cluster had not settled 28 s later. A node that came back after 20 s, just as its partner died, stopped its shards for 7 s on one core.

Reading the code gave three causes.

1. **The pace was none.** A leader read three messages of old entries for each shard and turn. But every acknowledgement brings a turn, so a returning member set its own pace. The last 8 MiB of each shard came from memory, all at once.
2. **The log was cut too soon.** It was kept until the next checkpoint. At the peak a shard takes one every 25 s or so, and a minute's absence then needs a snapshot whatever `keep_log_for` says.
3. **A follower applied each entry before it took the next.** In a profile of such a return its lane was the busiest thread, though the commit needed only its disk.

A fourth showed in a script: a dead partner counted as current for a second, and the other was paced meanwhile.

## Figures

Three nodes with `cores = 2` and three shards, with files in memory and the archive discarded. One node is stopped for 20 s under `retail`, and then goes on. The builds ran side by side on a machine with a load average of 70 to 185,
so these are probes. The earlier build is 443050a5 or, in the second row, 76829f8f. The later one has other changes too.

| | before | after |
| --- | --- | --- |
| A partner is killed at once. One core a node, 28,000 a second: slowest payment, s | 4.8, 4.4 | 2.5, 3.5 |
| The same on any cores, at 37,000 | 3.5, and 13.1 while the machine was starved | 2.0, and 15.3 beside that run. Alone: 2.4, 3.5 |
| Nobody is killed. One core a node: the worst second's p99 after the return, ms | 169, 380 | 190, 129 |
| The same on any cores | 198 | 303. Alone: 296 |

The last two rows are within the noise of their calm seconds, which had a p99 of 30 to 190 ms. Three nodes that share the leading also lack the full leader for which the pace is meant. It needs a zone's return on separate machines.

A node that was only stopped or cut off still takes clients while it catches up. Only one that has restarted waits.

## Acknowledging across a gap

We modelled it here, and built it later as [annexes](annexes.md). Urgent appends remain, since a shard has only one whole replica to spare until the copy is done.

## In detail

- **The pace** (`io/catch_up.rs`) is for a whole lane: 96 MB a second less eight times what its logs grow by, and at least 2.5 times that growth. These factors are estimates from profiles, and were not tuned.
  It covers entries from disk, and those in memory that are over 128 behind. It holds while a majority is within 64 entries and has answered in the last 250 ms.
- **Urgent appends.** Otherwise the leader marks each append that ends over 64 entries before its commit index. The follower then applies nothing until the first that is not marked, or for 200 ms.
  After that each turn applies 64 KiB and twice what has just come, until the backlog is gone. A candidate applies 6 MiB in a poll, and a leader all.
- A lane's unapplied entries stay in memory, up to the bound on a restart's replay (256 MiB on two cores). Beyond that it applies as it goes.
- **The log** is kept through a second checkpoint if that comes within `keep_log_for` of the first, unless the disk is below its reserve. So during an outage a shard's log can be three times its usual size.
- While a member is behind, new log pages stay in the page cache.
