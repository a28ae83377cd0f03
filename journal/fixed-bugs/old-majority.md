# A majority on old disks spent coins twice

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_majority_on_old_disks_refuses_until_the_newest_are_back`, `with_old_marks_a_shard_that_finds_the_archive_ahead_of_it_refuses`,
  `a_cluster_that_is_restored_from_a_backup_refuses_and_fails_its_audit`, `a_leader_that_the_archive_is_ahead_of_answers_nothing_even_in_its_next_term`,
  `former_members_do_not_revive_a_shard`, `a_true_vouch_does_not_cover_a_shard_that_is_born_on_a_stand_in`, and the
  attacks `old-majority`, `old-majority-of-five` and `marked-revival`, with the planted bugs `rejoin-unread`, `trust-old-majority` and `ignore-highest-mark`.
- **Cost:** Each node reads and replaces one small file in each store every second, and before each segment. No payment waits for that. Each sync of the log is followed by a write
  of 24 bytes to a file in `/dev/shm`, which stays until the next reboot. We have not measured the latency that this adds. A cluster waits for its archive at its first start, and after a majority of a shard's machines have rebooted. After a
  restart without a reboot it waits one second. A shard with `archive_mismatch` no longer serves. The storage format is 13.

What marks cannot see is in [the last second](last-second.md), [forks](vouched-twin.md) and [a restore that includes the archive](../limits/everything-goes-back.md).

## How it showed

The independent checker put two, and then three, of a shard's disks back in time, and counted 14,136 and 23,912 double spends. One old disk with an ordinary vouch did the same.
So did the former members of a shard that had moved, with 26,370. The archive held the first payments, and `archive_mismatch` was raised, but the shards went on accepting.
A cluster that was restored from a cold backup answered `expired` for archived payments, and passed its audit.

## The cause

Rejoining finds an acked payment only if some disk that acked it is current. Nothing checked that, and nobody but the replicas knew how far their logs had got.

## The fix

- Nodes record [marks](../retired/replication-without-witnesses.md#marks-when-a-majority-may-have-forgotten) in the archive, and a replica that cannot rely on the others' memory checks their answers against those.
  The refusal raises `rejoin_stalled`, which names the node and the remedy.
- A leader that finds records in the archive that it lacks answers nothing, and tells its followers. That also holds if the marks are lost, but only from its first upload on.
- A node is not ready while a replica is still in doubt. It could be, and then refused a vouch.
- An audit does not count a replica that the archive is ahead of.

A shard that had forgotten nothing goes on with the old disks. If a majority of the newer ones is then put back at once, that shard has gone back in its turn, and refuses. The runbook therefore says to put them back one at a time.

We chose marks over a register in the archive that takes part in each commit. In a fuzzer, a register on a stale archive gave wrong answers in 213 seeds of 1,000. Marks can only make a shard wait.

## Attempts that failed

- At first a leader stayed fenced until the spool was trimmed. In the simulator, a deposed leader's late upload found its successor's segment, and it refused 131 payments when it led again. The fence now ends
  when the successor's cut is applied.
- At first only the leader knew. On real processes, a handover gave the shard a leader that denied an archived payment before its own first upload.

## Changed tests

- `a_mismatch_raises_an_alarm_and_stops_the_trimming` needs a shard that accepts a payment after all its disks have gone back, which the fix prevents. It now deletes the marks, and hides the
  streams until the payment is accepted. Its assertions are unchanged.
- The attack `revival` deletes the marks in half of its runs. Otherwise they would hide the planted bug `no-outside-query`.
- Attacks begin two seconds after the founders start, and take the cluster to be formed by then. Forming now reads the marks, from a simulated archive that may take seconds. So those first reads are
  answered at once in attacks, though not in storms. Without that, seed 6 of `lost-transfer` and of `rivals-amid-handovers` failed.
- The first 300 storms had to reach `directory: dropping a lost replica`, and with marks they take other courses and none does. The new attack `removed-voter` now fails unless it reaches that branch.

## Review

An independent reviewer read the code for a mark that is too high, for a false proof in shared memory, and for a way in which a deposed leader's upload or a slow follower could stop a sound shard for good. They found none.
Old disks do pass the marks [after an outage of the archive](old-disks-in-an-outage.md).

The changed tests are as strict as before. `a_mismatch_raises_an_alarm_and_stops_the_trimming` keeps its assertions. `revival` still runs without marks in half of its seeds. `removed-voter` requires in every seed the branch that the storms had to reach once.
The quick first reads shorten only the forming of the cluster. With them turned off again, seeds 0 to 399 of `lost-transfer` and `rivals-amid-handovers` passed, so the two failures could not be reproduced on the later code.
