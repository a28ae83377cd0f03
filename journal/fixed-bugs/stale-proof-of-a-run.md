# Voters that restarted together on old disks answered without a round

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `machines_that_a_shard_has_left_release_no_rival_in_an_outage`, `two_machines_that_a_shard_has_left_release_no_rival_beside_a_voter_that_was_cut_off` and `nothing_is_released_after_a_cold_backup_until_a_mark_lies_beyond_it`, on bare Raft groups.
- **Cost:** A shard [needs a store](restarts-together-in-an-outage.md) after two voters have restarted together, or its only voter has.

## How it showed

An independent reviewer found two ways in which [the fix for restarts](restart-in-an-outage.md) lost an answer. Neither needs a machine to be reverted with its memory.

1. The disks are copied to new machines, and the shard goes on there. The old machines have stayed up, and their nodes are started again while they reach no store. They released a rival of a payment that had long been marked.
2. Every node is stopped for a backup, and started again. Answers that then took the shortcut had no mark beyond the backup before them, so nothing showed after a restore that it was old.

The second fits a failure of `a_shard_whose_clock_is_behind_still_waits_for_a_payment_in_another_shards_spool`, whose shards have one voter each. It spent a coin twice while the shortcut was still taken beside a working archive.
We reproduced that sequence on bare groups, and not in that test.

## The cause

The file in shared memory proves that this disk has all that this machine wrote. It says nothing of a copy that has run elsewhere, and it goes back with a snapshot of a machine whose node was stopped. Only the other voters know of those.

## The fix

A restart keeps the shortcut only if the other voters stay up until it has rejoined. A replica that learns of another's restart before then counts a break, as for a reboot. So does one that has no other voter, or that rejoins by a vouch.
[One case](restart-beside-a-reverted-machine.md) stays open. The model does not have this rule, which only refuses more.

## Changed tests

`a_shard_goes_on_in_an_outage_after_all_its_processes_have_crashed`, and the first payment of `a_cluster_that_restarts_without_a_reboot_does_not_wait_for_its_archive_to_rejoin`, are now expected to fail. They are otherwise unchanged.

## Review

A second independent reviewer found that the fix missed machines that start in turn. The first rejoins by a vouch, and counts no break. The second counts some, but had stopped earlier, so its count stays below the others'.
They released a rival, with no machine reverted. A rejoin by a vouch now counts a break, so a shard needs a store after one. `two_machines_that_a_shard_has_left_release_no_rival_by_starting_in_turn` failed without that.

The two changed tests keep their steps and checks, and the one on real processes still makes its later checks. The simulator's new check for overwritten entries covers every node and term that the old one did, and more.
