# A hung process and its stand-in can both exit

- **Outcome:** Not reached.
- **Test:** `a_hung_process_does_not_take_its_stand_in_with_it`, which is expected to fail.
- **Cost:** None.
- **Still open:** A hung process that wakes can supersede its stand-in in a new shard, while it is itself superseded in another. Both exit, and an operator must start one again. No answer is wrong.

## The cause

Each group orders the starts of its members by itself, so two groups can order the same two starts differently. One order for all of a node's groups would end that.
