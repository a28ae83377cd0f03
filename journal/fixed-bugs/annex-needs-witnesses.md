# Without witnesses, salvage could not use an annex

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `an_annex_saves_its_acks_without_witnesses_too`, and `at_any_moment_most_disks_give_all_that_was_committed_and_no_disks_give_anything_else` in the simulator's `witnessed` tests.
- **Cost:** Without witnesses, a disk that may use an annex is replayed a third time. One that was salvaged before the annex must be salvaged again.

## How it showed

One replica is down, and another acknowledges entries in [an annex](../decisions/annexes.md). The leader's disk and most of the witnesses are then lost. Though two disks of three survived, the acks that were not archived came back as `maybe_lost`.
deabbc1e would have made those payments wait, so it lost none.

## The cause

[The disks' election](salvage-without-witnesses-drops-acks.md) took one file for both a replica's vote and its candidacy. A replica with an annex has stored more than it can apply, so it was left out altogether.

## The fix

Votes and candidates are now [apart](../../crates/core/multiraft/src/host/salvaged_votes.rs), as they are in a running group.

- **A vote** names the furthest entry that the disk has of each shard, in a log or an annex. It counts only for a candidate that ends at least there.
- **A candidate** is a whole log, or that log with the furthest entries that it can reach through any annexes, by their hashes. That is the start of some leader's log, and Raft's argument asks no more of a candidate.
- **A replica that has no state** votes too, but only for a log with an entry of its last term. Such a log has all that earlier terms committed, whatever the replica has forgotten.

Some log always reaches the furthest annex of a majority. An annex begins after a committed entry, and every committed entry is in some log or annex of that majority.

| option | why not |
| --- | --- |
| Withdraw annexes | Shards would again stop for as long as a snapshot takes. |
| Believe the commit index that an annex has saved | It is saved after the ack, so the last ack is still lost. |
| Take any annex that joins a log | A deposed leader's annex joins too. |
| Let the log that has borrowed vote | It may have given up a split, and would then vote for the new shard as if it had no entry of it. |
| Let the plan apply the annex, so that the order of salvage is free | Entries become payments only on the shard's state, which the plan does not have. |

Votes and further candidates go in `tails/*/*/ballots`. A disk that has nothing beyond its log writes the file that deabbc1e wrote. An older `plan` ignores the new folder, and so loses what it lost before.

## What the random test found

It runs real replicas through random crashes, cuts, hung disks, splits and moves, and three runs in four begin with an annex. After each action it salvages every set of the disks: by votes, by marks, and with one replica damaged.
Whatever is taken must have all that was ever applied. If only a minority's disks are missing, something must be taken.

- Our first rule gave a vote only to a replica with a state or an annex, and 4 seeds of 500 had no winner. In each, a replica had missed a split, and waited for the new shard's snapshot. That gap is older than annexes. Such a replica now votes.
- Its vote still fails if its disk has no record of the new shard yet, or has the term of an election whose winner has logged nothing. That disk cannot be told from an emptied one, whose vote could elect a deposed leader. Nor does a replica vote once it has been moved away.
  So **a disk is sure to count for a shard only if it has a log or an annex of it,** and the test asks no more. Otherwise the last entries may stay `unproved`. That was [a bug, and has been fixed](disk-without-a-record-casts-no-vote.md).

With that rule, seeds 0 to 3,999 pass. Each of four planted faults fails at least eight of the first 500: votes that ignore annexes, votes for any candidate, no loans, and loans chosen by index and not by term.

Reading the code showed two more faults, which the random test cannot reach.

- A founding replica that had lost its state to damage, and had then restarted, voted as if it had never had an entry. With a deposed leader's disk, it could elect entries that had lost. It now asks for an entry of its last term.
- With witnesses, salvage fetched only the annexes of the shards that its first replay had found. It missed that of a new shard whose split only an annex could prove. It now goes by the source's range. No test plays that.
