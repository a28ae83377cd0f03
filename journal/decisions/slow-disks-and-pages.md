# A disk that is too slow for its pages holds up only its own node

Subject: Disks and memory

- **Decision:** A node with over 64 MiB of pages waiting drops new entries and hands over its shards. A shard answers `overloaded` only while every majority has a node with over 32 MiB.
- **Status:** It stands, except that [a follower which its shard needs stores entries, and applies them later](../fixed-bugs/needed-replica-waits-for-its-pages.md).
- **Key figure:** With one slow disk of three, no payment was told `ledger_full`, and the slowest took 1.2 s at any node. On 1.2.0 they took 5.2 s.
- **What lost:** Letting the slow node's lane wait for its disk.

## The problem

[One slow replica made its shard refuse payments.](../fixed-bugs/slow-replica-stops-its-shard.md) That refusal had a purpose: it kept the queue of pages from its bound of 128 MiB, at which a lane waits.

## The options

Three nodes took about 200 to 400 payments of 256 coins a second, while a store was away. A slow node's syncs of pages took 100 ms. Two small clients paid five times a second, one only through the first node.
Each row is one run of 30 to 70 s, on a crowded machine. The first used a release build, and the others the profile `quick`.

| rule | slow nodes | the slowest payment through the others, s | through the first, s | refusals | the first's memory, MiB |
| --- | --- | --- | --- | --- | --- |
| Any member's backlog refuses (1.2.0) | the first | 4.9 | 5.2 | `ledger_full` | 172 |
| Only a majority's does, and a slow lane waits | the first | 1.3 | over 28 | `no_majority` at the first | 286 |
| The same, but a slow node drops entries | the first | 1.2 | 1.2 | none | 221 |
| The same | all | 3.7 | 2.9 | `overloaded` | 184 |

We expected the second row to be enough, since a slow node hands over and clients avoid it. But slowness measures the log's syncs and the processors, and not a lane that waits for pages. That node also validates, and it lost its lease.

So a follower drops appends while half of the bound is used, if its shard has a full page. To its leader that is a lossy link. It answers heartbeats, falls behind, and catches up at its disk's rate. A leader cannot drop its own entries, so it states the worst slowness, as one that cannot archive does.

With that, the refusal could go altogether, and `DiskSlow` with it. We kept it, without measuring that option: if all disks were slow, every node would sit at the threshold, and commits and leaders would come and go with each page.

## In detail

- A node calls its disk slow if over 32 MiB of pages wait and a spool is spilling. What a start has queued does not count until the queue has once been short, or two zones that restart in quick succession would be a slow majority.
- A dead voter counts as keeping up. If its partner is slow, that one stores entries until its memory for unapplied ones is used, and then paces the shard by dropping them.
- A slow shard refuses only the first write of a payment, so those that have begun can end.
- Before format 28 a leader knows only of its own disk, so only dropped entries pace a replicated shard.
- A slow disk no longer counts as full for snapshots, annexes and the kept log.
