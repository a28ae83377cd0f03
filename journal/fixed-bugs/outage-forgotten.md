# Voters that forget together are not noticed while the archive is out

Subject: Recovery before witnesses

- **Outcome:** Fixed by [witnesses](../../docs/replication.md). No answer is given without a mark.
- **Test:** On real processes, the scenario `last-second`. In [the simulator](../decisions/successors-in-the-simulator.md): the attack `forgotten-in-outage`; Fates with witnesses `Away`.

The rest of this entry describes clusters without witnesses, which 064f1c65 was the last to have.

- **Outcome then:** Shown impossible.
- **Test then:** `voters_that_forget_an_answer_of_an_outage_are_noticed`, `machines_that_are_all_reverted_release_no_rival_in_an_outage` and `machines_that_are_all_reverted_release_no_rival_beside_a_slow_archive`, which are expected to fail.
  So are `a_machine_that_a_shard_has_left_releases_no_rival_by_waking_beside_a_reverted_one` and `a_clone_with_its_memory_loses_no_answer_beside_an_old_disk`, in which a twin that wakes is one of the voters that forget.
- **Cost:** None.
- **What was open:** While a lane's rounds fail in every store of the archive, or take over half a second, a payment that every voter has is acked without a mark. If all three voters forget it before the mark is written, or two do and are vouched for or reverted with their memory,
  its coins can be spent again. Machines that are all reverted with their memory can also lose an older payment, if the archive is out or that slow when they resume.

## How it showed

It is what remains of [the forgotten shortcut](../fixed-bugs/shortcut-forgotten.md). The independent checker took every node back by 3 s, to a moment in an outage. The shards served again with no alarm, and 5,106 coins were spent twice.

## Why no fix exists while payments go on in an outage

We promise that payments go on while the archive is down. Each case below has two histories that look the same to all who take part, and the shard must answer in the second.

1. **All three forget.** The archive fails at time T, and the shard acks a payment, which only the voters' disks can record. They all go back to T, and the archive returns. Every disk and every store now holds just what it would after a power cut at T,
   from which a cluster must recover with no command.
2. **Two forget, and are trusted.** The same, but the third falls silent. That looks like a crash of the third at T. If the two have kept their memory, the shard must survive that. If they have restarted, it looks like a true vouch.
3. **An older payment.** The machines are reverted with their memory to before a marked payment, and no store can be read. That looks like an outage that began at the moment of the snapshot.

A store that does not answer in time cannot be told from one that is down, so some bound on a round is needed, and the cases hold beyond it.

**Recording that the shortcut is in use does not help.** The aim would be to demand `--accept-loss` of a vouch. But no store takes the record in an outage, and a voter that goes back to T forgets it with the payment.
The first round after the outage needs no such record, since it marks the payments themselves.

**Only giving up the promise closes these.** In the model, no fault gives a wrong answer without the shortcut. But the model has no case in which [the stores swap](../limits/mark-in-one-store.md) as every voter forgets.

## Review

An independent reviewer agrees with the three cases, and added the test beside a slow archive. There every round passes, after 700 ms, and the rival is released before the first has ended.

A lane could also take the archive to be out [while a store worked](../fixed-bugs/start-counts-as-an-outage.md), which is fixed. So is a request that hangs on a broken connection to an object store,
which now gets [a second one beside it](reverted-into-an-outage.md#a-second-request-beside-a-hung-one). Its 200 ms count towards the half second, as do the handshakes when [all connections have broken](reverted-into-an-outage.md#when-all-connections-have-broken).
So do the 350 ms after which an exchange turns to a store that was late a moment ago, if the other store hangs.
