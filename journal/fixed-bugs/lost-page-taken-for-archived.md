# A page that a running leader lost was taken for archived

Subject: Disks and memory

- **Outcome:** Fixed.
- **Test:** `so_is_one_that_goes_missing_while_the_node_runs_whether_or_not_a_checkpoint_names_it`
- **Cost:** The node stops, as it does for a damaged page.

## How it showed

An independent tester of storage (a model) deleted a file of the spool during an outage of a store. The shard never archived again, and its alarm blamed the store.

## The cause

An absent file counted as a page that had been dropped meanwhile.

## The fix

The files thread knows which pages it holds: those of the checkpoint, and those that it has written since. If one of them is absent, that is damage.
