# After a false vouch, a replica stops for entries of which no client was told

Subject: Recovery before witnesses

- **Outcome:** Fixed by [witnesses](../../docs/replication.md). An entry without a mark was never applied, and Raft overwrites it.
- **Test:** In [the simulator](../decisions/successors-in-the-simulator.md): `a_word_that_was_never_marked_may_be_forgotten`; attack `unmarked-fork`.

The rest of this entry describes clusters without witnesses, which 064f1c65 was the last to have.

- **Outcome then:** Not reached.
- **Test then:** `a_replica_rejoins_although_a_false_vouch_has_undone_entries_that_were_never_released`, which is expected to fail.
- **Cost:** None.
- **What was open:** If a clone is vouched for, or an old disk after an outage of the archive, and its shard goes on without entries that were committed but never answered, the replica that holds them stops as a fork. Its node stays unready
  until an operator starts it empty. No answer is wrong, and no acked payment is lost.

## How it showed

The independent checker took the archive down and cut zone c off, so that a and b committed entries and held their answers. It then killed b, put a back on an older disk, and vouched for it. Zones a and c went on.
When b returned, it stopped its replicas, and was still not ready a minute later. Its schedules `vouched-twin-power` and `vouched-twin-snapshots` ended in the same way with a vouched clone, and no outage.

This is a bug: only a minority of disks went back, and the cluster is promised to recover from that by itself. The vouch was false, but it cost nothing that an operator could save from b's disk.

## The cause

A replica that has applied an entry which its group lacks [stops and keeps its data](../../crates/core/multiraft/src/replica/fork.rs), since it may have the only copy of an acked payment. It cannot tell that its entries were never released:
it knows only a lower bound on what its old leader had released.

## A fix to try

If the group has since passed a round in every store, with no loss accepted, then its history has every released entry. The stopped replica could then set its data aside and take a snapshot. That rests on the marks being whole, and a mistake would
overwrite the only copy of a payment, so it needs a model first.
