# After a process had restarted while every store was down, its shards answered nothing

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** On bare Raft groups, `a_shard_goes_on_through_a_rolling_restart_of_its_processes_in_an_outage`
  and `a_shard_goes_on_in_an_outage_after_its_leader_has_crashed_with_an_entry_that_nobody_else_has`.
  `a_twin_between_two_starts_of_one_run_takes_the_shortcut_away`, `a_leader_that_crashes_does_not_disown_what_it_has_released` and `a_run_goes_on_through_restarts_and_ends_with_a_restore_or_a_reboot` guard its safety.
- **Cost:** An envelope grows by about 50 bytes, and a replica's saved record by about 120. The first round after an outage waits for one sync of the leader's log. The wire and storage formats have changed.

A restart that follows [a reboot](one-reboot-in-an-outage.md) still waits, and must. So do [restarts of two voters together](restarts-together-in-an-outage.md).

## How it showed

A test on real processes restarted every node with no store, and then paid. It passed until answers were held.

## The cause

A leader needed a round after each voter's new start, since that may be [the stand-in of a process that only hangs](twin-beside-an-old-disk.md). And all that a new leader needed to inherit the shortcut was kept in memory.

## The fix

The file in shared memory already proved that a disk has every write of the earlier start. Each process now also holds a lock on it, so it proves that the earlier one has ended. Such starts form a *run*,
and the table of starts names each one's run. A restart within a run is no different from a pause, and takes nothing away, [provided that the other voters stay up](stale-proof-of-a-run.md).

Three more things were needed.

- **A twin may have its turn between two starts of one run,** unseen by the leader. So each replica counts the changes of run that it sees, and any rise of that count takes the shortcut away. A fork and a lasting refusal by the marks raise it too.
- **What [inheritance](elections-in-an-outage.md) rests on is now on disk:** the runs with which the group had the shortcut, the highest overwritten entry, and the start that got the last vote.
- **A leader that crashes does not know how far it had committed.** It may have released its last entry by a round, or be the only one that ever had it. So while rounds fail, its disk records that it releases nothing by them.
  It takes that back, and waits for the sync, before a round counts again.

The model has restarts within a run, also of a machine that was reverted with its memory. [Its searches](elections-in-an-outage.md#what-was-searched) found no wrong answer.

The independent checker killed a zone in an outage, and later every node. Payments went on after each restart, with the archive still down, but a restart of every node now waits again. Claims still lasted for the 17 s in which [the zone and the archive were both down](voter-and-store-down.md).

Shared memory goes back with a machine that is reverted with its memory. Restarting the process afterwards used to cost a round, and now does not. So [several such machines](restart-beside-a-reverted-machine.md) can do in an outage with a restart what they could already do without one.

## Changed tests

`a_shard_goes_on_after_a_follower_has_restarted_in_an_outage` gave the follower no proof, as after a reboot. It is unchanged but for its name, which now says `rebooted`, and belongs to [that entry](one-reboot-in-an-outage.md).

## Review

An independent reviewer found that this fix had [opened a double spend](stale-proof-of-a-run.md) with old disks alone, and narrowed it to one restart at a time. [What is left](restart-beside-a-reverted-machine.md) of the lost protection has a test.
They also read how a run meets a restored disk, a rebuilt log and a dropped replica, and found nothing more. The lock is on a file in `/dev/shm`, so a network file system does not bear on it. They ran no search of the model.

The renamed test is as strict, since its steps are the same.
