# After a restore that lost a freeze or a rotation, a frozen owner could spend, or an old issuer mint

Subject: Restores and audits

- **Found by:** an independent tester (a model), on real processes. Another saw by reading that a restore can drop a seizure and keep the thaw after it.
- **Outcome:** Fixed.
- **Test:** `after_a_lost_order_no_coin_of_a_freezable_asset_is_spent_until_an_admin_confirms`, `after_a_lost_rotation_nobody_mints_until_an_admin_confirms` and `an_owner_whose_seizure_is_dropped_is_not_freed_by_the_thaw_after_it`.
- **Cost:** One look at the view for each batch of signatures. Such a restore needs one more command, and until then it also refuses honest payments, and the resending of accepted ones. The view, the genesis and the directory have a new form, in format 28, which only such a cluster uses.

## How it showed

One store was destroyed, and the other had lost an order's file. The operator gave the flag that `plan` named. The frozen owner's payment was accepted at once, and no alarm rose. With a lost rotation, the replaced issuer minted.

## The cause

The flags only skipped a check, and nothing carried the doubt into the new cluster. The manual left it to the operator to be quicker than the thief.

## The fix

The plan works out which assets are in doubt, and the new cluster refuses what the lost power could allow until `restore confirm`. [The decision](../decisions/doubts-and-reminders.md) has the rules.

The scenario `freeze` kills its cluster under load just after a thaw, and so now confirms the asset. It waits until no node has a doubt, so that its frozen owners are still refused by the shards.
