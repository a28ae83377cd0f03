# The holders of a move that had been given up came back and served

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `holders_of_a_move_that_was_given_up_do_not_serve_in_place_of_the_group`, `holders_of_a_move_that_was_given_up_do_not_serve_beside_a_group_that_has_dropped_them` and
  `a_group_that_has_made_more_changes_than_it_gave_up_goes_on_beside_their_holder`.
- **Cost:** If an operator accepts a loss on former members by mistake, the true replicas stop when the two sides meet, where they used to go on. They keep their data.

## How it showed

An independent reviewer had a shard move a replica, put two of its first members back on older disks, and accepted the loss. The shard committed a new entry. Then the two other nodes came back, which were a majority of the lost membership.
They elected a leader that lacked the new entry, and the shard that the operator had chosen stopped. If it had dropped one of them meanwhile, both sides had a leader for as long as the test ran.

In a third case one holder came back alone, long after it had been replaced, and the whole shard stopped for it.

## The cause

[Between two histories](revived-shard-wins.md), only the original could go on. But an accepted loss is a decision against the original.
And a replica that was told of its removal by a membership older than its own ignored that, so the two sides never compared lineages.

## The fix

An accepted loss begins an era, which the lineage shows. A replica stops when it meets another history of a later era. That one goes on if it has the higher version, or if the other has no majority of its own.

A replica also asks for lineages when a membership that its log never had refuses it, or when one that is no newer than its own was made beyond the end of its log.

This was found before [answers were held](../decisions/held-answers.md). The marks now keep the holders' leader from serving in these tests too, so the first two also check that a holder stops. The chosen side [may stop too](lost-move-stops-the-group.md).
