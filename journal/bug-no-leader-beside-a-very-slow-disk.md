# A shard can stay without a leader if its majority needs a disk that takes seconds to sync

- **Outcome:** Not reached.
- **Test:** `a_leader_is_elected_when_the_majority_includes_a_disk_that_takes_seconds` in the simulator, expected to fail.
- **Cost:** None.
- **Still open:** If one of a shard's three replicas is down and another needs 4 s or more to get a write onto its disk, the shard can accept nothing until either recovers. No answer is wrong.

## How it showed

An independent reviewer killed one replica and made another's disk busy, with syncs of 2.5 s, so that a write waited for up to 5 s. If that one led at first, the shard accepted nothing for a minute in 10 simulated runs of 10.
Without the rule that [deposes a hung leader](bug-hung-leader.md), it accepted nothing in 6 runs, and one payment in the other 4.

## The cause

This is from reading. A candidate's timeout doubles only twice, to at most 4.2 s. So the quick replica begins a new term before the slow one's vote arrives, and that also ends any candidacy of the slow one.

More doublings would make a shard wait as much longer when its third replica returns. A candidate could instead keep its term and repeat its requests, but it must then learn of a later term in some other way. Neither was tried.
