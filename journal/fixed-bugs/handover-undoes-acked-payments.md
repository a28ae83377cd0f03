# A handover early in a replay undid acked payments

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `the_first_leader_of_an_era_is_not_ordered_away_until_its_replay_has_judged_the_tail` and `the_first_leader_of_an_era_stays_although_it_is_slow_until_its_replay_has_judged_the_tail`, which both failed before.
  `the_first_leader_of_an_era_hands_over_during_its_replay_if_it_is_unfit_to_lead` covers the exception.
- **Cost:** After an accepted loss, a slow node goes on leading a shard until it has replayed that shard's own stream, which can therefore take longer. A drain of that node waits for the same. No format changes.

## How it showed

`a_running_cluster_writes_its_lost_marks_again_and_waits_for_those_of_a_node_that_is_down` failed on a busy machine. A leader had been killed just after some acks, its marks were lost, and the loss was accepted.
Both other nodes had their newest disks, and yet the coin of an acked payment could be spent again.

We made a copy of that test wait until the node which it kills leads a shard, and ran 24 at a time on six cores. It gave that wrong answer in 9 of 96 runs.

## The cause

Only the first leader of an era can tell from the marks that no other history has replaced the end of the old log. A successor must assume that one has, and undoes what the log does not note as released.
It may also lack the first leader's excuse for the missing marks, and begin a second era, with the same effect.

Nothing kept the first leader in place. It handed over as usual to a quicker node, or when the planner evened out the leaderships. Both are likely just after a node is lost.

## The fix

A leader that may yet keep the old tail makes neither kind of handover until its shard has replayed its own stream. The tail's fate is in the log by then. The same 96 runs then all passed.

Other handovers go ahead as before, so [the wider bug](replay-undoes-acked-payments.md) stays open.

- A node that cannot use the archive, or a store of it, would never finish the replay.
- A node that stops must give up the lead anyway.
- A replay may need a split, which waits for a move to end. So a leader that is being moved cannot wait for the replay.

## Review

An independent reviewer found no wrong answer, and no replay that now stalls for good.

- The replay of a shard's own stream needs no other shard, and waits for the directory for at most 10 s. The leader orders its splits itself. So a leader that is cut off from those still finishes.
- A leader that cannot make rounds still hands over, by a rule that did not change. One whose disk hangs still steps down, as `the_first_leader_of_an_era_steps_down_during_its_replay_if_its_disk_hangs` now checks.
- A shard that a replay has split off has no entry of an earlier era, so its leader's first round ends the rule.
- The planner forgets a dropped order after 3 s, and a repair comes before a handover. But it moves a leader's replica only after the handover. So if a replay is [stuck for another reason](applied-split-stops-the-replay.md), a drain of its leader's node waits until that node is stopped.

Only the hung disk was tested, and the rest is from reading. The wider bug's line for operators had come to name only a leader that "fails, stops or is moved". A lost store, a stalled disk or an election changes the lead too, so it now says that.
