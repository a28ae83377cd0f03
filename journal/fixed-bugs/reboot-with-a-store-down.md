# After a power cut, nothing is served while one store is down

Subject: Recovery before witnesses

- **Outcome:** The wait is needed, since [a coin was spent twice without it](silent-store-taken-for-empty.md). An operator can now give the store up.
- **Test:** On real processes, `a_lost_store_is_given_up_for_one_start_of_the_witnesses_until_it_is_replaced`. In [the simulator](../decisions/successors-in-the-simulator.md): `a_shard_goes_on_with_two_witnesses`; attack `power-cut`.

The rest of this entry describes clusters without witnesses, which 064f1c65 was the last to have.

- **Outcome then:** Shown impossible.
- **Test then:** `a_shard_goes_on_with_one_store_after_a_power_cut`, which is expected to fail, and which shows that the wait ends by itself. `a_cluster_that_has_rebooted_goes_on_once_a_lost_store_is_replaced` shows the way out on real nodes.
  `a_shard_goes_on_with_one_store_through_reboots_in_turn_and_a_crash_of_all_its_processes` shows what does not wait.
- **Cost:** It is the price of [a fix for a double spend](../limits/mark-in-one-store.md).
- **What was open:** If a majority of a shard's machines reboot while any store of the archive is down, the shard serves nothing until every store is back, and raises `rejoin_stalled`. If the store is lost for good, [replace it](../../docs/deployment.md#the-archive). No answer is false.

## Why serving would be unsafe

Take two runs. In the first, a power cut at time T takes the machines and the first store, and only the machines come back. In the second, the second store fails at T and payments are acked with marks in the first. Then the machines boot on copies of
their disks from T, and the stores swap. The disks and the second store are the same in both runs. If the shard serves in the first, it spends coins twice in the second.

## Narrower rules that we considered

| rule | why not |
| --- | --- |
| One store does if some voter has stayed up, since a round in one store releases only what every voter has. | That voter may have been reverted with its memory. `two_disks_that_go_back_beside_a_reverted_machine_as_the_stores_swap_are_noticed` is that case. |
| One store does after an ordinary vouch. | A wrong vouch is one of the faults that the marks are there to catch. |
| One store does if it has a record that the other was already down. | That would spare a power cut in the middle of a store's outage, but not the one above. And the record holds only if no round passes in the other store alone until it is withdrawn, so a running shard would stop whenever one store failed as the other returned. |
