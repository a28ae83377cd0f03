# Claims lasted over 10 s when the nodes' stores became unshared copies

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `payments_go_on_within_ten_seconds_when_each_node_gets_its_own_copy_of_the_stores` on real nodes, and `an_objection_that_lasts_ends_the_wait_until_it_is_withdrawn`.
  For the gap that the first fix left, `a_peer_that_objects_for_a_moment_and_falls_silent_does_not_put_the_archive_out` on real nodes, and `objections_that_are_not_repeated_do_not_end_the_wait`.
- **Cost:** Beside stores that a node cannot confirm because of an objection, it answers [without a mark](outage-forgotten.md) after 3 to 4 s instead of 10 s.

## How it showed

The check against the promises broke P3b at 127ca913, in `archive-copy-staggered` and `archive-copy-each`. Every voter was up, the cluster answered nothing for 10.2 s, and claims lasted up to 10.5 s.
No answer was wrong. Without the fix, the payment in the first test took 10.5 s.

## The cause

Since [an earlier fix](start-counts-as-an-outage.md), a store that takes probes and has yet to be confirmed does not count as out for 10 s. That wait ran its full length even when the first check had shown the store to be a copy.

## The fix

A check meets an **objection** if the store has replaced the one that the node knew, if another node does not see the probe, or if another node's store does not work.
The wait (then `crates/server/node/src/archive/awaited_stores.rs`) now ends when one node repeats its objection 3 s after it first made it, and has not withdrawn it or fallen silent in between. That leaves time for several checks, since a node that is just starting objects too.

We did not simply shorten the 10 s. Nodes that are cut off or paused hold each check up for 5 s, so a limit of 5 s would lapse between two checks and open the shortcut beside stores that work.

## What is lost

Nothing where other nodes are only silent, or confirm the store, as in both tests of the earlier fix. Suppose that a node needs a certain peer to confirm its stores, and that the peer is up but takes between 3 and 10 s to open its own.
The node now takes the archive to be out meanwhile, and answers what every voter has without a mark. That peer has itself done so after 2 s.

If a node of the panel hangs as well, the objection is repeated only in the next check, so the wait lasts about 6 s. It lasts 11 s or more if the checks were already failing for want of answers, and so ask every node too. No test shows those cases.

## A race in the test

The first test once gave up waiting for empty spools, on a starved machine. Its mount points link to the folders that a store has when the cluster stops. If no leader had left a receipt by then, each node made its own `receipts`, and could witness nothing.
Deleting that folder gave the same failure. The test now creates it first, and its limits and assertions are unchanged.

## Review

An independent reviewer read the change, and ran nothing. It does not alter which stores are confirmed or believed, and only the end of a check without an objection lengthens a wait that is under way.

## A gap in the first fix

That fix ended the wait 3 s after the first objection, and only the end of a later check could withdraw it. The reviewer saw that silent nodes hold such a check up for 5 s. So a peer that objected for just a moment,
while most of the panel was cut off or paused, let the wait lapse for about 2 s beside stores that worked. The node could then answer what every voter had [without a mark](outage-forgotten.md). The test on real nodes showed a lane that took the archive to be out in that way.

Time alone now ends the wait only if a check makes no progress for 10 s, as when its probe hangs. Each probe that is stored is progress, and so is each node that answers or times out.
The unit tests were rewritten for that rule. One had demanded that a second probe does not lengthen the wait, which was the limit for copies before there were objections.

An independent reviewer compared the rewritten tests with the old ones. They still bound the wait at 3 s for an objection that lasts, and at 10 s for a check that hangs, and the test of copied stores on real nodes is unchanged.
They no longer bound it if nodes only object in turn, each for under 3 s. That is [an open bug](objections-in-turn.md).
