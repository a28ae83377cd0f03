# The slowest payment when a machine fails

Subject: Replication, splits and moves

- **Decision:** A claim that somebody waits for is resolved after 700 ms, rival candidates settle a split vote at once, and lost requests
  are resent sooner.
- **Status:** In use. [A second look](#a-second-look-for-a-limit-of-15-s) shortened elections, resends and restarts.
- **Key figure:** The slowest payment in `leader-kill` fell from 3.38 s to 1.39 s.
- **What lost:** Resolving every claim at 3 s, at 300 ms, or once the rival has waited 300 ms.

## Background

The aim is 2 s when one machine loses power, and 1 s in a rolling restart. `leader-kill` took 3.4 s or more, and a power cut on
64 machines 5.3 s, though the worst second's p99 was 1.1 s. So a few payments met something that the rest did not.

We had the load print every exchange of each payment over 1.25 s, and validators print what they sent again. A power cut was
rehearsed by freezing a node's process under `bench`: 18 nodes forced onto the grid, three freezes of 4 s in a run. A frozen process
resets no connection. All figures are from one 32-core machine that was also building, and single runs.

## What the slowest were waiting for

**A rival, for a claim that nobody would end (2.9 to 3.6 s).** Nearly every payment that a fault delayed beyond 2 s had a rival. The holder's validator had
died, or its Settle had gone to a dead leader, and the claim stayed for the resolver's 3 s. We had guessed that a payment's own retry waits too.
It does not: it shares the claim. Now a claim is resolved sooner if somebody waits for its coin. That is always safe, since the home still
decides, but it costs a holder that was only slow a new attempt.

| resolve an awaited claim | `leader-kill`, seed 1 | |
| --- | --- | --- |
| at 3 s, like any other | 3.38 s | |
| at the age of 300 ms (7726983) | 1.38 s | A cycle of waiting payments (a ring) takes 250 ms and three round trips to undo. On separate machines that is over 300 ms, so the loser would abort the winner, again and again. We saw this on paper only. |
| when the rival has waited 300 ms (696e239) | 1.95 s | The slowest had five inputs. A rival meets stale claims one after another, and each gets its own wait. |
| **at the age of 700 ms** (74d7beb) | 1.39 s | An election takes that long anyway. Rings are safe up to round trips of about 150 ms. |

**A second election timeout (1.7 s).** One shard of a dead leader's came back after 1.65 s, where a timeout is 0.7 to 1.05 s. Two followers that
stand together split the vote. Or the better one stands a tick before the other has given up on the leader, and is ignored. We did not find out
which. Now a candidate that hears a rival withdraws if its log or ID is the lesser, and otherwise asks again at once (1f572a3). The timeouts are
as they were, so a loaded cluster loses leaders no sooner.

**A reply that died with its relay (2.5 s).** Each freeze lost about a thousand requests or replies in the 300 ms before their senders changed relays.
Those go again after a second. But a request that the leader had parked waited 2.5 s, which is meant for orphans. The leader now says which
kind it is (5e6bbf5).

## Found by reading, and not measured alone

- **A congested shard was sent nothing again,** so a request lost on the way to it waited for the 3 s deadline. Now it goes again if the shard
  has answered a later write (5e6bbf5).
- **A returned node did not know how far behind it was.** A follower counted only the entries that it held, so it could be "ready" on hearing its
  leader. It now counts up to the leader's commit index. While it has a backlog its node sends clients elsewhere, and the directory
  gives it no leaderships (3c497f8). A node that only waits for other nodes takes clients after a second.
- **The SDK tolerated 4 s of silence,** where `bench` tolerates one. It must outlast a parked child, so instead it sends a quiet
  endpoint a request that it can answer at once, and leaves it after about a second (b5ef0d6).

## Where that leaves us (74d7beb)

| slowest payment | before | after |
| --- | --- | --- |
| `leader-kill`, seeds 1 and 2 | 3.38 s (seed 1) | 1.39 and 1.34 s |
| `rolling-restart` | 0.58 s, and up to 3.2 s in earlier runs | 0.60 s; 0.44 and 0.77 s on the way |
| three freezes, 18 nodes on the grid | 3.2 to 3.6 s, at 40,000 a second on disk | 1.09, 1.09 and 1.28 s, at 30,000 with data in memory |
| three freezes, 6 nodes, 120,000 a second, data in memory | | 1.44, 1.44 and 1.61 s |

Runs on a starved machine are another matter. One `leader-kill` of 3c497f8, in which the generator itself stood still for 0.8 s, took 2.4 s.
Later, builds took most of the processors from several runs in a row, and the tracing wrote up to 200 MB a run. Some took seconds
before any fault. In one `leader-kill`, many leaders were deposed and a claim lasted 12.2 s; a `rolling-restart` took 59 s. No answer was wrong. The figures
above were taken afterwards, with the cluster's priority restored and no tracing.

Still slower than the aim: a payment through the Python client, which tolerates 4 s of silence; a sweep, likewise; and an early child whose reply
dies with a relay, 2.5 s. `bench --json` now has `max_ms` for each second.

On 64 machines at 500,000 a second (da19d43, one run), the slowest payment took 1.8 s when one lost power, and 2.7 s when a zone did.
[That zone's return](../retired/slow-machines.md#a-zone-that-comes-back) was worse than its loss.

## A second look, for a limit of 1.5 s

On 63 machines at 3d41e86, the slowest payment took 1.4 to 2.0 s after a power cut, and a node was ready 2 to 18 s after its start. We worked from
the code, the simulator and one profile. None of the four changes below was measured alone on separate machines.

**The random part of the election timeout was pure delay.** It exists to keep candidates apart, but rivals already settle that in one exchange. A
follower that loses its leader now stands after exactly 700 ms, and draws a longer timeout only after a failed election. Ticks also no longer slip by
the time that a busy lane takes to poll. The least silence that can depose a leader is still 700 ms. We did not lower it, since we do not know how long
machines that lose half their CPU stand still. A leader that stalls for 0.7 to 1 s is now always replaced, where before it sometimes was.

| from the crash to a serving leader, `--attack quick-failover`, 1,000 seeds | p50 | p99 | most |
| --- | --- | --- | --- |
| 700 to 1,050 ms, at random | 823 ms | 1,070 ms | 1,165 ms |
| **700 ms** | 702 ms | 736 ms | 920 ms |
| the same with five replicas | 701 ms | 722 ms | 731 ms |

We had expected five replicas to split their votes, and saw no case of it.

**A request that died with its relay waited a full second.** The last of those is lost 300 ms after the cut, so it went again at 1.3 s, with a round or two still to
come. A validator now sends a request again as soon as the shard has answered a write that was sent 250 ms later. It does so once for each
request, and never to a congested shard.

**A node that was down for a few seconds often needed snapshots.** A leader's checkpoint dropped the entries of any follower that had been silent for
one second. At full load a shard takes a checkpoint about twice a minute, so a node with several shards seldom escaped, and a snapshot brings all of a
shard's history at 48 MiB a second. We take this for the cause of the 18 s, but have no log of that run to prove it. Entries are now spared for a minute, though still only
until the next checkpoint, so a leader's log can be twice as long while a follower is down. The attack `short-outage` fails 20 seeds of 20 with the old second.

**A restart read its log twice for each shard.** The engine reads a whole write to find one entry, and a write holds entries of every shard. Copying and checking
those bytes was over a third of the profile. The first reading only collected terms, which storage already keeps. Loading 471 MB of log with 12 shards, from memory,
took 2.8 to 3.4 s of CPU before and 1.9 to 2.1 s after (three alternating runs on a busy machine). Each shard still reads every write once. Replaying all
shards in the order of the file would end that, and was not built.

We found nothing to remove in the loss of a zone beyond the above. It takes a third of the processors, so what remains is probably a backlog. [It is, and a worse one than we thought.](a-zone-at-full-load.md)
