# A slow or failing store was taken for an empty one, and a cluster that had gone back spent a coin twice

Subject: Witnesses

- **Outcome:** Fixed.
- **Test:** `a_cluster_that_went_back_waits_for_the_only_store_that_knows_better`, `shards_wait_for_a_store_that_only_the_nodes_lack_until_it_is_back` and `a_lost_store_is_given_up_for_one_start_of_the_witnesses_until_it_is_replaced`.
- **Cost:** After most witnesses have restarted, and at a cluster's first start, a store that is down stops payments until it returns or an operator gives it up.

## How it showed

An independent tester of the design review's suspects (a model) let the second bucket refuse writes, so that only the first got a payment and its marks. All nodes and witnesses then started from a backup, while the first bucket took 1.5 s a request or answered 503.
A rival was acked 2 s later.

## The cause

Both guards, a witness's copy of its marks and a shard's look at its stream, needed one store and gave the others a second. That [was meant](reboot-with-a-store-down.md) to let a power cut with one store down pass with no operator.
But that looks just like this case, so no rule can serve one and refuse the other.

## The fix

Both guards wait for every store, through one function, `hear_stores`. A witness that waits still takes marks, counts wherever a roster names its start, and keeps its copies in the stores that answer. So rolling restarts need no store.

`tollgate give-up-store --no-disk-went-back` writes a waiver into each store that is left. It names the witnesses' running starts, and so ends the wait of one restart only.

## What lost

- **A lasting note that the store has left.** The operator's word is about the disks of today. A note that outlived it would reopen the bug if the store came back, and would need a fence against restores.
- **Marks in two stores of three.** It needs a third store, and weakens the promise for a payment that only one has.

## Tests that were themselves wrong

| old test | its replacement |
| --- | --- |
| `a_cluster_that_has_rebooted_goes_on_although_a_store_is_lost` | The third test above. It has the same fault, demands a refusal and the alarm, and then twelve accepted spends within the old limit. |
| `a_store_that_hangs_holds_up_no_start_no_mark_and_no_other_copy` | `a_store_that_hangs_leaves_a_start_unchecked_and_holds_up_no_mark_and_no_other_copy`, in which only a waiver makes the start checked. |
| `old_disks_are_noticed_although_a_witness_is_as_old_and_the_only_store_with_the_mark_is_down` | The same faults and both refusals. It awaits the alarm about the store while that is down, and the one about the old disks once it is back. |

## A flaw in the first fix

An independent tester of the fixes (a model) let one store fail every read of one witness's copy. The cluster rightly waited, but `give-up-store` refused, since the store opened.
The command now refuses only if it can read every copy and the end of every stream. `a_store_that_fails_for_one_copy_of_marks_can_be_given_up` shows it.
