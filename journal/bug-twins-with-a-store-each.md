# Twins that each reach one store stop their shards for good

- **Outcome:** Not reached.
- **Test:** `a_shard_goes_on_after_twins_that_each_reached_one_store`, on bare Raft groups, which is expected to fail.
- **Cost:** None.
- **Still open:** If a vouched clone and its original each go on with one other voter and a different store of the archive, their shards stay stopped after everything is back, until an operator chooses a side with `--accept-loss`. Neither side has acked anything, and no answer is wrong.

## How it showed

The independent checker made that split. Neither side answered, which is right. Afterwards all 24 shards stayed stopped, with every node and store up.

## The cause

A [round](held-answers.md) writes its mark before it can know whether it will pass. Each side left a mark in its store, and each leader later meets a mark that it lacks.
A mark does not say whether its round passed, so it may stand for an answer. [The runbook](../docs/runbook.md#held-answers) says how to choose a side.

## A fix to try

A mark that is in only one store was released only if every voter had its entry. So a leader could pass over a mark of an earlier term, if it has written its own to every store, finds that mark missing from one, and itself never held the entry.
That needs proof that the store has lost nothing, and has not been modelled. The losing side's replicas would still have to drop what they have applied.
