# A vouched clone forks the directory, and both sides confirm changes

Subject: Recovery before witnesses

- **Outcome:** Fixed by [witnesses](../../docs/replication.md). The directory commits through them too.
- **Test:** In [the simulator](../decisions/successors-in-the-simulator.md): the attack `forked-directory`.

The rest of this entry describes clusters without witnesses, which 064f1c65 was the last to have.

- **Outcome then:** Tried and failed.
- **Test then:** `a_token_is_kept_although_it_was_issued_beside_a_vouched_clone` and `the_directory_goes_on_after_its_vouched_clone_is_switched_off`, on simulated lanes, which are expected to fail.
- **Cost:** None.
- **What was open:** If the clone of a member of the directory is vouched for while a second member is cut off, and the first process then wakes and reaches only that member, both sides confirm an operator's commands. One side's changes are lost:
  a token that it issued stops working, and one that it revoked is listed again, though it stays refused. If the first process's disk is then kept, the directory can stop until an operator chooses a side with `--accept-loss`,
  and some nodes may meanwhile refuse to show payments. Payments go on, and no answer about one is wrong.

## How it showed

The independent checker's schedule `vouched-twin-stores` ended with two replicas of the directory stopped as forks, while every shard served.

1. Zone c is cut off, a1 hangs, and a clone of its disk is vouched for. One store is down, so the clone's shards do not rejoin. Its replica of the directory needs only one store, rejoins, and elects b1 in term 3.
2. The clone and b1 hang. The first a1 wakes, still the leader of term 2, and commits with c1, which has never heard of the clone.
3. b1 returns, and a1 restarts on its first disk. Both a1 and c1 have committed entries that b1's log lacks, so both stop. The directory has no majority, and a1 never becomes ready.

The checker then issued and revoked tokens on both sides. In `vouched-twin`, where the archive is sound and the clone's disk is kept, all four commands succeeded, and the directory went on without c1. The token that c1's side had issued was
no longer listed, and all six nodes refused it. They also refused both revoked tokens, whose hashes are in the archive, but one of those was listed again.

In `vouched-twin-stores` both sides issued a token. Afterwards one worked at four nodes, and the other at none. Neither revocation was confirmed, since each side lacked a member and a store. The two nodes of zone b took payments, but refused to read any back.

## The cause

This is [the fork that a vouched clone used to make in a shard](../fixed-bugs/vouched-twin.md). Held answers ended it there, but [the directory's answers are not held](../decisions/held-answers.md#how-it-was-built), so its leader never reads the other side's marks.

It is not [twins-with-a-store-each](twins-with-a-store-each.md), since no shard forked, nor [unreleased-fork-needs-an-operator](unreleased-fork-needs-an-operator.md), in which nobody has been told of the lost entries.

## The way out

Stop the member that is alone with its history. Restart the two whose replicas have stopped, and give both `vouch --here --shards directory --accept-risk --accept-loss`. Then start the first again, follow [Two histories](../../docs/runbook.md) for it,
and repeat the changes of credentials. We tried the vouch only on simulated lanes, where the directory then served.

## What we tried

With `holds_answers` made true for the directory, the first test's token is not lost. That line alone is no fix: the directory would still answer before its entries were released,
and its repairs would need the archive, when [they must go on without it](../retired/replication-without-witnesses.md#holding-answers).

So commit f6c20d41 had the directory's leader make rounds as a shard's does, and hold only the answers to `credential issue` and `credential revoke` until their entries were released. Its moves waited for no round,
it had no limit on unreleased entries, and missing marks only failed its rounds. We ran all of the simulator's tests and the 36 cluster tests in `access` and `old_views`, and then undid it.

| test | result |
| --- | --- |
| `a_token_is_kept_although_it_was_issued_beside_a_vouched_clone` | No confirmed token was lost. |
| `the_directory_goes_on_after_its_vouched_clone_is_switched_off` | The directory still stopped. Held answers do not keep either side from committing. |
| `a_cluster_that_is_restored_without_its_archive_issues_no_token_for_a_revoked_admin` | It newly failed. After a restore in an outage of the archive, the operator's revocation was not confirmed in 90 s, although the only voter was up. The first release after an accepted loss needs every store. An operator's new token would wait in the same way. |
| `claims_end_among_starved_nodes_with_a_sound_archive` | It newly failed: a claim lasted 10.56 s with seed 17. The test is sensitive to any change of timing, and we did not find out whether the directory's rounds were the cause. |

The others passed. We did not run the remaining cluster tests or the fault scenarios. The attempt mended half of the bug, and took away part of the operator's way out of an outage.
It also let a mark that the directory lacks stop its leader, and with it the alarms and revocations, where the directory now goes on. A next attempt should start from that commit, and must settle those two costs.

We did not build the other idea, that a vouched replica of the directory should need every store to rejoin, as a shard's does. It would prevent the schedule `vouched-twin-stores`, but not `vouched-twin` or either test,
whose archive is sound. And a directory that had lost a member and a store, and restarted another member, would take no revocation until an operator accepted a loss.
