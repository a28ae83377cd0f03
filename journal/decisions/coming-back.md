# What a node's return costs

Subject: Replication, splits and moves

- **Decision:** A starting node restores its shards on all its cores, and opens no stream until it has caught up. Followers keep the log for an absent member, as leaders do. Leaderships are not forced apart while a zone is away.
- **Status:** In use. The gain has so far been measured only on one busy machine.
- **Key figure:** A two-core node with 10 million coins restores them in 0.8 to 1.2 s, where it took 1.25 to 1.9 s, when its memory comes cheaply.
- **What lost:** Pacing a follower's catching up, spreading leaderships by force, and more frequent checkpoints. None was built.

## The problem

In [the run with five power cuts and a lost zone](a-zone-at-full-load.md), a node was ready 4.4 to 7.9 s after its start, against an aim of 5 s. One needed 53 s. And accepted payments fell to
17 to 36% just as the zone came back. We read that run's logs and its samples of each thread's CPU time, and then repeated the restart with three nodes on two cores each, three shards,
10 million coins and 24,000 payments a second. That gives each shard the payments that it had on 63 machines.

## The start used one core

On the 63 machines, opening the disk took 0.2 to 0.8 s, and after a power cut the first replica was current 3.7 to 6.6 s later. In our repeat, a profile of one start showed:

| step | time | the lane's thread | the other core |
| --- | --- | --- | --- |
| opening the log and the history | about 0.2 s | | idle |
| loading 231 MB of checkpoints, and replaying the log | 2.2 s | busy | nearly idle |
| catching up on about 8 s of entries | 0.9 s | half busy | nearly idle |

A third of the second row was the kernel clearing new pages, and the rest was flat. Shards are independent until an entry splits one or changes its members. So since 9590b86 each
shard is loaded and replayed up to such an entry on a thread of its own, and the lane applies what is left. The simulator runs the same steps in turn.

These are the seconds from the launch until the directory's replica is current, without load, in alternating starts on two disks. Other programs shared the two cores.

| | one thread (df3f824) | several |
| --- | --- | --- |
| starts with under 0.3 s of system time | 1.25, 1.31, 1.79, 1.80, 1.88 | **0.82, 0.99, 1.09, 1.21** |
| starts with 0.6 to 1.9 s of system time | 2.52, 2.80, 3.27 | 1.48, 1.75, 3.11, 3.29 |

The CPU time is the same, 1.0 to 1.7 s in user mode. **The system time varied more than tenfold between identical starts,** and when it was high the threads did not reliably help. We think that the
host takes back a virtual machine's free pages, and must supply them again. We have not proved that. A start touches about 560 MB.

Under load, five starts of each were ready after 2.4 to 14.1 s (median 6.3) and 2.5 to 6.3 s (median 4.4). The machine was busy with builds, so these show little.

By estimate, a checkpoint after half as much log would save a third of what remains. But every node would then write its state twice as often all the time, and CPU is what the cluster lacks.

### Opening the log

On 63 machines, a node with 17 million coins later took 5.5 s to open its disk, and 18 s to load its replicas. We profiled such a start on two cores, just after an import, with 1.2 GB of log in memory. It took 8 s of CPU.

Opening read every file of the log twice, into three fresh buffers of its whole size. It now reads in steps of 2 MB, and reuses one buffer. In three turns on a busy machine, it took 2.7, 2.6 and 2.7 s, against 4.8, 4.2 and 7.6.

We left the rest. The coin table's growth took a sixth of the CPU, which only the replay of an import has. The checksums of sealed files took 7%. We think that most are for blocks of history, since the start made 359,000 reads.

## The dip was not the catching up

**We had guessed that catching up took the survivors' lanes. They were in fact idler during the dip than before it.** The median survivor's signature thread fell from 0.19 of a core to 0.03, and its whole machine from
1.52 cores to 1.28. So payments were not reaching it. In our repeat, sending 17 s of log cost the two survivors' lanes 0.33 s of CPU between them, so we left its pace alone.

Reading the client showed a cause that fits. It tries a failed endpoint again every 5 s. A starting node opened the stream, so the client counted on it and closed the link that had stood in. When the other windows were
full, the client chose that node although it had just refused. A refusal comes at once and freed its place in the window, so the whole backlog could pass through: there were 2.3 million `not_validating` answers.
Each of those calls was a retry from then on, and waited for the budget of retries. Since 2a49fea a starting node refuses to open the stream, which any client takes for a node that is down. We did not reproduce the dip itself.

## The snapshot came from a follower's checkpoint

A leader already [kept the log for a silent follower](failover.md#a-second-look-for-a-limit-of-15-s). But the leadership of the shard in question moved three times while the node was away, and a follower's checkpoint dropped
the whole log before it. The node fetched a snapshot for 32 s. By then the leader had changed again, and it fetched a second one.

Since a58d0f3 each heartbeat says how far the slowest member has copied, and followers keep the rest. The price is that both survivors' logs can be twice as long during an outage, and not only the leader's.
The attack `outage-with-handover` failed 20 seeds of 20 before, and passes 300.

## Leaderships did pile up, and that was no harm

Five seconds after the kill, one survivor led all three shards in 11 of the 21 teams. The directory's leader had been in the lost zone, and its successor gave its first orders after 7 s. **We expected those nodes to be the bottleneck.**

| shards that a survivor led | nodes with samples | cores busy | its lane ran | its lane waited for a core |
| --- | --- | --- | --- | --- |
| none | 11 | 1.50 | 0.37 | 0.37 |
| one | 9 | 1.57 | 0.45 | 0.39 |
| two | 9 | 1.48 | 0.50 | 0.38 |
| three | 10 | 1.42 | 0.50 | 0.30 |

These are medians. The nodes with three were the quicker machines, to which [slow leaders had handed over](slowness.md). Spreading by force would have given shards back to machines that were busier with none. So we changed nothing.

The planner ordered no split and no move in that run, and it moves nothing while a voter is away unless that is a repair. But a shard whose load stayed high for 50 s would have been split, which makes each replica write it out
at full speed. Since 6d770c3 that waits for the missing voter. A split for size does not wait.

## A slow disk was another matter

A node was ready only once all its replicas were fewer than 64 entries behind. With syncs of 500 ms and 4,000 payments a second, they trail by 200 to 350 for good, and the node was not ready after 40 s.
Since 930883e a replica also counts as caught up after three passes, each of which ends at the entry that was the leader's last when it began. The same node was then ready in 11.7 s.
A replica that cannot keep up at all, and falls back to snapshots, can still stay unready.
