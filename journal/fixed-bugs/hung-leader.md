# A leader whose disk hung stayed leader for good

Subject: Replication, splits and moves

- **Outcome:** Fixed.
- **Test:** the four tests named `a_leader_whose_disk_hangs_*`, `a_learner_whose_disk_hangs_does_not_keep_voters_from_rejoining`, `claims_end_whatever_ails_a_minority` and `a_slow_leader_that_its_shard_needs_does_not_step_down_again_and_again`, in the simulator.
- **Cost:** A leader whose disk stalls for 1.5 s now causes one election, even if its shard cannot commit without that disk.

## How it showed

A leader's syncs hung while a split or a move was pending, or just as it was elected, or while its followers took 160 ms to sync. Its shard applied nothing from then on,
though the other two replicas were a majority. A learner whose disk hung was never removed, and voters that restarted waited for its answer.

## The cause

Heartbeats and their replies do not wait for the disk, so a hung replica looks alive. The only remedy was the handover from a slow leader. That needs a serving
leader, no pending change, and a follower that is quicker than 150 ms.

## The fix

A leader steps down when a voter has synced an entry that its own disk still lacks 1.5 s later. It allows up to 2 s more if the followers are slow too. A learner
whose log has hung for 2 s stops answering heartbeats, so its move is undone. Both rules are in `replica/hung_disk.rs`, and change only timing.
On real processes, the payment is now decided 2.3 s after the hang during a split, and its claim ends after 3.9 s beside slow followers.

## Review

An independent reviewer found that the fix caused a lasting stall. One replica was dead, one was quick, and the third had a busy disk that synced in 1.5 s. The slow one won each election, and stepped down
before its first entry was committed. In 10 simulated runs of 10 the shard accepted nothing for a minute. Without the rule it accepted a payment after 12 to 18 s.

Now a replica that has stepped down, or whose own vote took 1.5 s to sync, stays in office until its followers are a majority without it. Those runs take 12 to 18 s again, and the new test fails without this.
If such a leader then hangs while it is cut off from one follower, it is replaced only when its node exits. With slower disks still, [the election itself does not end](no-leader-beside-a-very-slow-disk.md).

A second independent reviewer read that exception against a follower that returns, five replicas and a lost election, and found no other case in which a hung leader stays. No existing test was changed.
