# A shard could stay without a leader if its majority needed a disk that takes seconds to sync

Subject: Replication, splits and moves

- **Outcome:** Fixed.
- **Test:** `a_leader_is_elected_when_the_majority_includes_a_disk_that_takes_seconds` in the simulator.
- **Cost:** One new message between nodes, which a voter sends at each tick while its vote waits for its disk.

## How it showed

An independent reviewer killed one replica and made another's disk busy, with syncs of 2.5 s, so that a write waited for up to 5 s. If that one led at first, the shard accepted nothing for a minute in 10 simulated runs of 10.
Without the rule that [deposes a hung leader](hung-leader.md), it accepted nothing in 6 runs, and one payment in the other 4.

## The cause

A candidate's timeout doubles only twice, to at most 4.2 s. So the quick replica began a new term before the slow one's vote arrived, and that also ended any candidacy of the slow one.

## The fix

A voter whose vote waits for a sync says so at once, and the candidate restarts its timer. That promises nothing, and changes only timing. The candidate meanwhile repeats its request to the other voter,
and steps down as usual if it hears of a later term. So a disk that never finishes does not delay the election once the third replica is back, as a longer timeout would have.

## Review

An independent reviewer read the change, and found no fault. The message only restarts a timer. The test lost only its marker.
