# A review of the tests that held answers changed

Subject: Recovery before witnesses

- **Decision:** A test that failed because of a real cost of [held answers](held-answers.md) is back, and is expected to fail under an open bug. A test that was itself wrong stays replaced.
- **Status:** Done by an independent reviewer, from the diffs of ae8f1fff, c9d685b8 and cabe4ea8 to fc2d2d13. They ran the six changed attacks in their old form, on 24 seeds each.
- **Key figure:** Four costs had no open bug, and now have one.

## The tests that the authors listed

| test | verdict | what became of it |
| --- | --- | --- |
| `dead-validator` | Eased. The old form breaks its limit of 1.5 s in 3 seeds. | It is back under [claims-on-a-slow-archive](../fixed-bugs/claims-on-a-slow-archive.md), beside the attack with instant rounds. |
| `forgotten-swap` | The script was wrong. In 2 seeds the promotion could only come after the leader has missed a voter, and so is rightly withheld. But the new form also made every read of marks instant. | Only rounds are bounded, at 150 ms. Half of the runs now lose the marks, which would otherwise make up for the rule under test. |
| `twin-vouched-across-split` | The script was wrong. In 3 seeds the source that it silences loses its leader before the split is released, and the election that it demands would be [unsafe](held-answers-review.md#splits). | Only rounds are bounded, at 150 ms. |
| `revival-in-the-dark` | The script was wrong. In 1 seed its rollback would break the fault assumptions, and it stops before its attack. | Only rounds are bounded, at 150 ms. |
| `urgent-snapshot`, `restarted-sender` | As strict about snapshots. Their preparation demanded unsafe answers, and timed out in 14 seeds. | Two short tests show that cost, under [voter-and-store-down](../fixed-bugs/voter-and-store-down.md). |
| The scenario `archive-outage` | It demanded unsafe answers, but the new form dropped the fault: no node died while a store was gone. | The new scenario `store-and-node` has that fault. The node's shards must refuse, and must accept again once it is back. Their claims are excused in between, and slow payments throughout. |
| `true_replicas_that_have_stopped_serve_again_after_a_restart` | A real cost, since the other side has answered no client in that script. | It is back under [restart-does-not-end-a-fork](../fixed-bugs/restart-does-not-end-a-fork.md), beside the new form. |
| `a_cluster_that_restarts_without_a_reboot_does_not_wait_for_its_archive` | A real cost, and the new form did not assert the refusal. | It pays with no store again, with a deadline of 4 s, under [restarts-together-in-an-outage](../fixed-bugs/restarts-together-in-an-outage.md). The same payment must be accepted once the stores are back. |
| `remounted_stores_are_used_while_a_node_of_the_panel_is_dead` | It demanded an unsafe answer. The new form asserts the recovery, and [its bug](../open-bugs/dead-panel-nodes.md) names the cost. | Kept. It does not assert the refusal, since its leader may not yet have noticed the remount. |
| `two_nodes_of_three_drop_nothing_into_complete_copies_of_both_stores` | As strict. The payment still waits in a spool while two nodes have the copies. | Kept. |
| The two tests of claims among slow machines | Unchanged, but for being expected to fail. | Kept. |
| `disks_that_go_back_to_a_moment_in_an_outage_of_the_archive_are_noticed` | It demanded that an entry survive which nobody is now told of. The new form asserts the refusal and the recovery. | Kept. |
| `late_answers_do_not_make_a_replica_current` | Less strict. | It is back under [current-with-a-stopped-clock](../fixed-bugs/current-with-a-stopped-clock.md), beside the new form. |

## What the list lacked

- **`assert_serves` asked only that a word be applied,** which no longer means that a client is answered. It now demands the release, and every test that used it still passes.
- **The test of [a revived route](../fixed-bugs/revived-route-outlasts-its-shard.md) had gained a second reason to fail,** with the same symptom. That reason is removed.
- **The tests of a hung disk had lost their condition of running on Linux alone.** It is back.
- **Storms have a new fault,** an outage of one store, so every seed takes another course. That includes the two single seeds in `seeds.rs`.
- **The bare groups of the `replication` tests pass every round at once.** They had no marks before either.
- **`hidden-promotion` and `hidden-swap` lose the marks in half of their runs.** That makes them harder.
- **The planted bug `lead-behind-follower` was deleted,** since the comparison of hashes drops the same reply. Its test remains, but no planted bug shows that such a leader also steps down.
- **`inherit-overwritten` names another test,** and the earlier one remains. The reviewer read these last three changes, and did not run the planted bugs.

One thing is still weaker. An attack's `pay` and `is_accepted` wait until a payment is applied, which used to be when it was answered. Time limits that rest on them do not include the wait for its release.
The reviewer tried waiting for the release, on 8 seeds of every attack. Two then broke their limits, in seeds that draw a slow archive: `urgent-snapshot` took 5.7 s for its 5 s, and `reused-term` over its 600 ms.
That is [the known cost](../fixed-bugs/claims-on-a-slow-archive.md) again, and no answer was wrong. The change is not made, since it shifts every script, and the planted bugs would have to be run again.
