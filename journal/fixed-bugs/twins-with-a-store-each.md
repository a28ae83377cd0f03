# Twins that each reach one store stop their shards for good

Subject: Recovery before witnesses

- **Outcome:** Fixed by [witnesses](../../docs/replication.md). The third witness decides.
- **Test:** In [the simulator](../decisions/successors-in-the-simulator.md): `the_third_witness_decides_between_twins_that_each_reached_one`.

The rest of this entry describes clusters without witnesses, which 064f1c65 was the last to have.

- **Outcome then:** Not reached.
- **Test then:** `a_shard_goes_on_after_twins_that_each_reached_one_store`, on bare Raft groups, which is expected to fail. `a_mark_that_is_in_only_one_store_may_stand_for_an_answer` is the run that looks the same.
- **Cost:** None.
- **What was open:** If a vouched clone and its original each go on with one other voter and a different store of the archive, their shards stay stopped after everything is back, until an operator chooses a side with `--accept-loss`. Neither side has acked anything, and no answer is wrong.

## How it showed

The independent checker made that split. Neither side answered, which is right. Afterwards all 24 shards stayed stopped, with every node and store up.

## The cause

A [round](../decisions/held-answers.md) writes its mark before it can know whether it will pass. Each side left a mark in its store, and each leader later meets a mark that it lacks.
[The runbook](../../docs/runbook.md) says how to choose a side.

## Why going on would be unsafe

A mark that reached only one store was not released unless every voter had its entry, so it seems that a leader could pass over it. But take two runs. In the first, A commits a payment with C, and its mark reaches only the second store.
In the second, the mark reaches both, A acks the payment, and the first store is then restored from a moment before that write. In both, A is switched off before it tells C, and its clone goes on with B and the first store.

The clone, B, C and both stores are the same in the two runs. If they go on with the clone's history, the second run spends the payment's coins again. They cannot take C's history instead, since the clone may be the one that answered and was then restarted.
The second run now gives no wrong answer. So this wait can end only by opening a double spend, and we keep it.

## What the proof leaves out

If both twins are still running, each knows that it released nothing, and could say so. Neither can know that there was no third, and one of them exits as soon as they meet. We did not build on that.

## Review

An independent reviewer found that the proof holds only for rounds that write once, and changed the outcome. If a second exchange recorded in every store that a round had passed, before any answer, the sound store would tell the two runs apart.
That would double every answer's wait for the archive, and has not been tried. The second run [used to give a wrong answer](../fixed-bugs/only-store-goes-back.md) if the sound store stayed down and C did not know of the commit.
