# Elections on slow disks

Subject: Replication, splits and moves

- **Decision:** A candidate's timer starts only when its own sync is done, and doubles each time that it runs out, up to four election timeouts. A follower that is slower than 150 ms is not asked to take over.
- **Status:** In use. [Rivals can still wait for longer than 10 s](#what-is-left) on such disks. [withdrawn-claims.md](withdrawn-claims.md) finds why, and fixes most of it. The rule on slow followers [had a fault](../fixed-bugs/before-f27bd9e.md#a-slow-leader-that-never-handed-over).
- **Key figure:** With syncs of 400 ms on every node and one node dead, most shards had no leader for 8 to 14 s, about until the fault ended. An election there now usually takes about 3 s.
- **What lost:** A longer election timeout for everybody, and a timeout computed from the nodes' stated slowness. Neither was built.

## The problem

[An independent check](independent-checks.md#the-check-after-the-changes-for-overload-restarts-and-renewals) made every disk slow and then killed a node. On eb934fb, 15 of 24 shards were without a leader for 8 s or more, about until the disks
were made quick again, and their terms rose by about one a second. Each still had a majority, so its claims should have ended within 10 s.

A candidate syncs its term before it asks for votes, and a voter syncs its vote before it answers. Each may first wait for a sync that is under way. With syncs of 400 ms that is 0.8 to 1.6 s,
and the candidate gave up after 0.7 to 1.05 s. It then ignored the vote, and began again. Our tests of slow disks had always left a quick majority, or had kept the leader alive.

## The options

- **A longer timeout** would slow every failover, and would only move the limit.
- **A timeout from the stated slowness** depends on an estimate that lags. In the failed run a node stated 86 ms, more than a second after its syncs had begun to take 400.
- **Not counting the candidate's own sync** costs nothing, since its requests have not left yet. It does not help when the voter is the slow one.
- **Doubling the candidate's timeout** covers that. Only a replica that has won a pre-vote is a candidate, and its first timeout is as before, so an ordinary failover is no slower.

We do the last two. The attack `slow-election` kills a leader, and gives the survivors syncs of 400 ms, of 600 ms, or one of them 1.2 s. It failed 33 of 40 seeds before, and passes 400 of 400.
A voter whose answer takes more than about 4 s still elects nobody.

## That was not enough

We expected the same schedule to pass with that (9a1cf0a). It failed twice more, and one payment's claim lasted 13.7 s. Every election now ended, but there were too many. A leader's log
stalled now and then for three or four syncs, so it stated 940 ms beside a follower's 250, and handed over. The planner then moved leaderships back. Each move paused a shard for up to 4.5 s, and a claim
needs two shards.

So a leader now counts a follower that is slower than 150 ms as slow, however slow it is itself. Neither it nor the planner then chooses that follower. The price is that a very slow leader stays
when its followers are merely slow. Such a shard is not healthy under either leader. The attack `all-slow` now checks this too.

| `slowclaims`, seed 90211, one run each | handovers | longest claim of one payment | a rival of an abandoned payment was refused for | `oldest_claim_s` |
| --- | --- | --- | --- | --- |
| eb934fb | 50 | not recorded | 6.4 s | 15.3 s |
| with the candidate's timer, on an earlier base | 91 | not recorded | 3.0 s | 14.8 s |
| the same, with more recorded | 69 | 13.7 s | 1.4 s | 14.6 s |
| and with no handover to a slow follower | 23 | 9.0 s | 1.5 s | 14.3 s |

## What is left

`oldest_claim_s` also counts the wait for a coin that keeps changing hands. With syncs of 250 or 400 ms everywhere, it grows for as long as the fault lasts, while the claims themselves are young:
when it read 14.3 s, that node's oldest overdue claim was 0.8 s old. We take these to be live rivals that get the coin in turn and do not finish. The guarantees promise them a decision only on healthy shards.
But the alert on that figure fires, and the schedule, which judges by it, **still fails.** We have not eased it. And 9.0 s is little margin, so slower disks will break the limit itself.

## In detail: elections with a starved member

A node that is starved of processor time takes a turn only now and then, and a turn is one tick of its timers. [Four rules](../../crates/core/multiraft/src/replica/slow_members.rs) keep a leader in a shard whose majority needs such a node.

- A follower makes up three missed ticks in each turn, so it misses a dead leader after four turns and not fourteen. One with no leader does the same, so a failed election is soon tried again. A candidate does not, since a voter may be slower still.
- A follower misses its leader after three times that leader's longest recent silence, but after 450 ms at least and 700 ms at most.
- A follower that is asked for a pre-vote goes by the clock. If its leader has been silent for 700 ms, it answers at once.
- If a member has been silent for up to 3 s and then spoken again, a leader or candidate waits three times that long for answers, but at most 2.8 s. It remembers that for 10 s.

## In detail: a disk that hangs

A handover needs a quick follower and no pending split or move, so [other rules](../../crates/core/multiraft/src/replica/hung_disk.rs) cover a log whose sync does not return.

- A leader steps down if a follower has synced an entry that its own disk still lacks 1.5 s later. On slow disks it allows as much more as the quickest follower's slowness, up to 2 s.
  If it is elected again, or wins although its own vote took 1.5 s to sync, its shard needs it. It then stays until its followers are a majority without it.
- A voter whose disk is slow to store its vote says that the vote will follow, and the candidate keeps its term meanwhile.
- A learner stops answering heartbeats after 2 s, so that its move is undone.
- The node exits after 30 s. It then counts as down, and its replicas are repaired.
