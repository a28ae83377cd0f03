# One zone could come to hold a quorum of a shard's witnesses

Subject: Witnesses

- **Outcome:** Fixed.
- **Test:** `no_stand_in_gives_its_zone_a_quorum` in the simulator, and in the directory `no_removal_or_replacement_gives_one_zone_a_quorum` and the two after it.
- **Cost:** In three zones, a spare covers only its own zone. With one spare, two witnesses of the other zones that die in turn now stop their shards until one is back or both are abandoned.

## How it showed

An independent tester of the witnesses (a model) cut one node from one zone's witnesses, and its shards seated both of its own zone. That zone's loss then needed a restore. Two other testers got the same from `witness remove`.

## The cause

Only the forming of a trio checked zones. A leader took a stand-in from any zone, a removal took any spare, and a replacement any newcomer.

## The fix

No seat is filled so that a zone gains a quorum. A removal that has no such spare dissolves the trio, or is refused if that is the last. A trio that is already uneven raises an alarm, and the directory swaps in the first spare that helps.

We considered keeping stand-ins of other zones where every voter finds the witness silent. But the witness may only have paused, and the loss of the stand-in's zone would then still need a restore, although two zones are whole.
