# A plan took itself for another restore

Subject: Restores and audits

- **Outcome:** Fixed before any release had it.
- **Test:** `a_plan_is_not_its_own_rival_if_a_node_gives_the_stores_their_ids_meanwhile`
- **Cost:** A plan reads the stores' notes once more.

## How it showed

`a_restore_keeps_an_ack_that_only_the_disks_have` failed in CI. On crowded cores it passed 120 times. With priority over the other work it failed in 12 runs of 44: "another restore has been planned".

## The cause

A plan proposes an ID for a store that has none. In a cluster's first second, a node could store another ID first. The plan then told the witnesses the ID that it had proposed, retired them, and met that ID as a rival's.

A first guess was wrong: that a shard's first upload had archived some of the test's payments.

## The fix

The plan reads the IDs again after storing them, before it tells anybody.
