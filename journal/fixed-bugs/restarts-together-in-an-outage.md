# After two voters have restarted together while every store is down, a shard answers nothing

Subject: Recovery before witnesses

- **Outcome:** Fixed by [witnesses](../../docs/replication.md). A replica's start does not touch the archive.
- **Test:** On real processes, `nodes_that_restart_together_go_on_while_every_store_is_down`. In [the simulator](../decisions/successors-in-the-simulator.md): the attack `restarts-in-outage`.

The rest of this entry describes clusters without witnesses, which 064f1c65 was the last to have.

- **Outcome then:** Shown impossible.
- **Test then:** `a_shard_goes_on_in_an_outage_after_all_its_processes_have_crashed`, and the first payment of `a_cluster_that_restarts_without_a_reboot_does_not_wait_for_its_archive_to_rejoin`, which are expected to fail.
  `two_machines_that_a_shard_has_left_release_no_rival_beside_a_voter_that_was_cut_off` is the run that looks the same.
- **Cost:** None beyond that of [held answers](../decisions/held-answers.md#the-price).
- **What was open:** While every store of the archive is down, a shard takes no payment if a voter restarts before another has rejoined, if one rejoins by a vouch, or if its only voter restarts. It goes on when any store returns. No answer is false.

## Why answering would be unsafe

Take two runs in which A and B stop, and start again in an outage. In the first, nothing happens in between. In the second, copies of their disks are vouched for on other machines, and ack payments while C is cut off.
A, B and C have the same disks, memory and messages in both. If they answer in the first, they spend those coins again in the second, [as they did](../fixed-bugs/stale-proof-of-a-run.md) when we tried.

The proof is for three voters, or one. Five could bear two restarts at once, but follow the same rule.
