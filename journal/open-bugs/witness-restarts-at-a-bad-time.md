# Shards stop if a witness restarts while another is down

- **Outcome:** Not fixed. The one known cure lets a coin be spent twice.
- **Test:** `a_witness_may_restart_beside_one_that_is_down` and `a_witness_may_restart_beside_rival_marks`, in the simulator's `witnessed` tests, which are expected to fail.
- **Still open:** If one witness is down with no spare in its place, and another restarts, their shards wait for the first or for `witness abandon`. So does a shard whose [rival leaders have each marked one witness](../fixed-bugs/tied-marks.md), if the third restarts.

Independent testers (models) found both. A restarted witness may have an old disk, so it counts only beside both others, until a roster names its new start.

Meanwhile the nodes raise `awaiting_witnesses`, which names the dead one. `status` does not say "settled" while any shard's leader waits, and fails if the directory waits too.
`the_status_is_not_settled_while_a_restarted_witness_waits_for_a_dead_one` plays that on real processes with one trio, and `a_shard_that_waits_or_lacks_a_replica_is_not_settled` has a shard that waits alone.

## The attempt that failed

A note in shared memory could name the last start and its last write. A process that finds its disk to match would go on as that start. A reboot loses the note, and an old disk does not match it.

But the note goes back with the machine. We played the rule in the simulator, in `a_witness_that_starts_on_a_reverted_machine_counts_as_restarted`. A witness's machine is copied with its memory while the process is stopped, as one might do before an upgrade. Later it is put back and the process is started, while one replica has an old disk and a zone is silent.

| the witness that starts | result |
| --- | --- |
| is a new start, as today | The shard waits. |
| goes on as the noted start | Two histories: "x" was acked, and "y" is committed in its place. |

So the note turns "an old disk" into [a revert with memory](../limits/mark-in-one-store.md), which the fault model does not withstand. Nothing on the machine tells the two apart. An [earlier design](../fixed-bugs/restart-beside-a-reverted-machine.md) had such a note for replicas, and failed in the same way.

A cure needs a counter that no snapshot takes back, raised before each reply. A store has one, but is not to be on the path of a payment.

## Why three witnesses cannot do it

Call the dead one 1, the restarted one 2 and the third 3. To go on, 2 and 3 must be a quorum although 2 may have an old disk. Then every quorum must include 3, since no other witness is sure to remember what it has marked.
The same goes for 2, if 3 is the one that restarts. A leader could log such a roster, of 2 and 3 alone, once 1 has been silent for a while. That would be safe.

But 1 and 2 would then be no quorum. So if the first zone was only cut off, and another dies as it returns, the shard would stop for good where today it goes on. The fault tests demand that it does.
Nothing tells a dead zone from one that is cut off, so three witnesses can withstand one of these two days, and not both.

That the leader and its follower have run all along does not help. The follower may have a twin, which has elected a leader with the silent zone and marked 1 and 2.

## What would do it with more

With a second witness in each zone, a leader could widen its roster to five seats during an outage: the silent one, and two in each other zone. No zone has a quorum of those. One may then restart, and the shard also goes on with the first zone if it loses another.
It needs no new rule of safety, since any roster is safe that the present one commits.

We did not build it. Each mark would go to four witnesses in place of two, just when a zone is down and the leaders are at their fullest, and we could not measure that. The planner would also have to leave a wide roster alone until its trio answers.
