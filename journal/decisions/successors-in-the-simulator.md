# What succeeds the removed tests of the simulator and the core

Subject: Testing

- **Decision:** The faults of the tests of rounds, vouches and accepted losses run on the one harness with witnesses, mostly as a table.
- **Status:** It stands. [The review](review-of-successors.md) has the verdicts.
- **Key figure:** 385 tests are gone. Their faults, in 4,000 combinations and some 50 scripts, give no wrong answer inside the fault model.
- **What lost:** Porting each script with its own harness, and keeping the models of deleted rules.

The old tests are at 064f1c65. Most scripts in `old_starts` differed only in who forgot and what the archive did meanwhile, and many asserted a step of the mechanism. So we kept each fault, and assert the promise.

| then | now |
| --- | --- |
| The archive is down, hangs or is slow | No witness is in reach. In the attacks, the archive is still down too. |
| One store is down | One witness is. |
| A store goes back, or a node's marks are lost | A witness restarts on an old disk. |
| A vouch | Nothing: the script must get on without it. |
| An accepted loss | The group must refuse, and go on once a holder's disk is back. |

The harness is in `crates/testing/sim/tests/witnessed`. At every step it checks that each group has applied one history, and that no read misses anything applied before it. The old one looked only where a script asked.
After a fault, whoever leads is offered writes and reads. Then every fault ends, and the group must commit and be level on all its members.

**Fates** below is `no_fates_lose_an_ack`. A row gives the fates of `a`, `b` and `c`, of which `a` leads. Each case runs four ways: with a write or a read first, and at once or after the followers have heard of the commit.
**An attack** runs in `every_attack_is_withstood`.

## What is weaker

- **Two histories that have both been committed are no longer always told apart.** That now takes a false `abandon`, or faults beyond the model, such as old disks on every witness and on a majority of the replicas.
  A replica whose leader's log contradicts it still stops and keeps its data. But if it was dropped first, or is sent a snapshot of a later term, it is deleted or overwritten. We ran five sequels, each with and without a need for a snapshot, and six of the ten lost the copy.
  Lineages used to keep it. The tests that began with every mark lost, or with an accepted loss, have successors only for one witness's old disk.
- **A reverted leader beside a witness on an old disk can leave tied marks,** in 82 of the 4,000 cases. Fates then demands only right answers.
- **Slow witnesses cost more than a slow archive did,** since the next write of a contest waits for the mark of the last. If a mark takes 480 ms, rivals had no winner for over 10 s in 5 seeds of 14. The old test passed its three seeds with rounds that slow. [That bug is open](../open-bugs/rivals-on-slow-disks.md).
- **Starved voters take longer to serve.** They still elect a leader within 10 s, but its seals and first mark take three more turns. With one choice of links in 37, the first commit comes after 10.0 s, or 11.6 s on slow disks. So `two_voters_that_hear_each_other_elect_a_leader_whatever_the_third_hears` has lost its starved rows to `so_do_starved_ones`, where the first commit is expected to be late.
- The attacks `rivals` and `rivals-amid-handovers` ran with rounds that took no time, and now run with marks that take none. With real marks, 21 and 4 seeds of 100 miss their limits.
- The simulated archive has no outage of one store any more, since that touched only marks. The scenario `zone-and-store` has it.

## Tests that kept their names, or only changed them

`elections.rs` and `slow_files.rs` have moved to the new harness. The latter writes words of 1 kB where they had 4 MB, and checkpoints are due as much sooner. Two tests in `statuses.rs` used a stalled rejoin for a shard without a leader, and now use two dead witnesses.
The narrated script `stalled_rejoin` is now `lost_witnesses`. The storms keep every fault but a torn, unsynced write, which only raised a doubt.

| attack then | now |
| --- | --- |
| `vouched-old-disk` | `old-disk-restarted` |
| `vouched-behind-fence` | `behind-fence` |
| `vouched-twin` | `twin-before-rejoin` |
| `twin-vouched-alone` | `twin-unheard` |
| `twin-vouched-across-split` | `twin-unheard-across-split` |
| `lingering-vouch` | `old-disk-beside-directory` |
| `power-cut-without-store` | `power-cut` |

## Checks that changed

- `half-known-trio` restarts every witness, after which a shard now reads its stream. Its election still has 3 s, and its payment has that plus one exchange with the archive.
- The limit on claims excuses a new shard that no replica has, if its source has lost the split and says so. Seed 257 showed that gap in the checker.
- `lost-hellos` also demands that the partners are heard within 750 ms. A start no longer waits for them, so its planted bug had stopped showing.
- The two tests of a slow disk that the witnesses share give those the nodes' sync time. With marks of 450 ms, the expected failure had become rare.
- Seven planted bugs no longer give a wrong answer by themselves, since the witnesses do their rules' work too. `witnessed/second_guards.rs` checks those rules directly.

## Fresh seeds

Seeds 1,000,000 to 1,003,000 had 72,578 faults and 745,774 accepted payments. Three failed, and we ran only those again after the fixes.

| seed | what happened | now |
| --- | --- | --- |
| 1000313 | Two clones of a validator gave different requests one number, and a node stopped. | [Fixed.](../fixed-bugs/reverted-validator.md) |
| 1000877 | A shard that had lost its entries blamed a witness that had been removed. | It says that it lacks an entry: `old_disks_that_name_former_witnesses_say_that_they_lack_an_entry`. |
| 1000891 | A group of two lost the newcomer of a move, which only a run with any number of losses allows. | The checker counts that as a lost majority. |

## The bugs that were expected to fail

| bug | the test that now passes |
| --- | --- |
| outage-forgotten | Attack `forgotten-in-outage`; Fates with witnesses `Away` |
| reverted-into-an-outage | Attack `reverted-into-outage`; Fates with witnesses `Away` |
| restart-beside-a-reverted-machine | Attack `restart-beside-reverted`; `a_twin_beside_a_forgetful_leader_loses_no_ack` |
| vouch-outlives-its-loss | Attack `lost-twice` |
| replay-undoes-acked-payments | `the_newest_disks_keep_their_last_ack`, `a_word_that_was_never_marked_may_be_forgotten` |
| replay-outlasts-the-limits | Fates, where a shard that lacks an entry says so within 10 s. Nothing is replayed. |
| applied-split-stops-the-replay | `a_split_that_was_never_marked_makes_no_shard`; attack `forgotten-split` |
| restore-beside-newer-nodes | `a_new_shard_that_all_its_members_have_forgotten_is_not_made_again` |
| view-with-a-lost-era | Attack `forgotten-directory` |
| vouched-clone-forks-the-directory | Attack `forked-directory` |
| current-with-a-stopped-clock | Attack `stopped-clock`; `late_answers_to_a_paused_start_lose_no_ack` |
| both-twins-exit-after-a-cut | `a_hung_process_does_not_take_its_stand_in_with_it` |
| twins-with-a-store-each | `the_third_witness_decides_between_twins_that_each_reached_one` |
| restart-does-not-end-a-fork | `the_true_members_may_restart_and_move_on_beside_the_former_ones` |
| unreleased-fork-needs-an-operator | `a_word_that_was_never_marked_may_be_forgotten`; attack `unmarked-fork` |
| restart-stall | `a_shard_goes_on_with_two_witnesses`; attack `zone-and-archive` |
| voter-and-store-down | Attack `zone-and-archive` |
| empty-disk-and-restart | Attack `empty-disk-and-restart` |
| one-reboot-in-an-outage | Attack `reboots-in-outage` |
| reboot-in-an-outage, restarts-together-in-an-outage | Attack `restarts-in-outage` |
| reboot-with-a-store-down | `a_shard_goes_on_with_two_witnesses`; attack `power-cut` |
| overwritten-in-an-outage, overwritten-with-a-store-down | Attack `overwritten-in-outage`; `a_shard_goes_on_with_two_witnesses` |
| answers-wait-for-the-archive | `every_attack_is_withstood`, whose seeds draw archives of any speed |
| claims-on-a-slow-archive | `claims_end_when_a_node_dies_beside_a_very_slow_archive`; attack `dead-validator` |

Three are limits of the fault model, and are still expected to fail, in `forgetting/limits.rs`: all-holders-lose-an-entry, everything-goes-back and mark-in-one-store.

## Every removed test

### `sim/tests/old_starts/far_behind`

| removed | successor |
| --- | --- |
| `a_voter_ends_a_stall_though_the_leader_has_truncated_its_last_entry` | `a_shard_that_has_long_lacked_a_voter_and_its_witnesses_goes_on_when_those_return` |
| `rounds_that_cannot_pass_do_not_fill_a_store_with_marks` | Mechanism only: a witness keeps one mark for each group. |
| `a_follower_releases_entries_while_it_catches_up` | Mechanism only: an applied entry is final, so nothing is released later. |

### `sim/tests/old_starts/fences`

| removed | successor |
| --- | --- |
| `a_reverted_leader_releases_no_rival_with_an_old_disk_that_every_voter_has_answered`, `nor_does_it_if_it_has_written_past_the_payment_before_the_rejoin`, `nor_does_it_win_a_later_term_first`, `the_voters_that_remember_elect_one_of_themselves`, `a_restart_beside_a_reverted_leader_needs_no_accepted_loss` | `a_longer_log_of_a_reverted_leader_wins_over_nobody` |
| `a_reverted_leader_answers_no_stale_read_with_an_old_disk` | `a_reverted_leader_answers_no_read_without_a_commit_that_it_has_forgotten` |
| `the_voter_that_remembers_leads_the_old_disk_instead`, `a_losing_history_does_not_hold_up_a_later_rejoin`, `an_operator_chooses_between_two_reported_histories` | `the_voters_that_remember_go_on_without_the_reverted_leader` |
| `restarts_alone_never_leave_a_shard_to_an_operator` | `no_schedule_gives_two_histories_a_stale_read_or_a_needless_wait`, where nobody forgets |

### `sim/tests/old_starts/forked_directory`

| removed | successor |
| --- | --- |
| `a_token_is_kept_although_it_was_issued_beside_a_vouched_clone`, `control_the_first_process_never_wakes`, `the_directory_goes_on_after_its_vouched_clone_is_switched_off` | Attack `forked-directory` |

### `sim/tests/old_starts/forked_rows`

| removed | successor |
| --- | --- |
| `a_node_that_has_applied_a_losing_history_serves_no_shard_that_the_winner_split_off`, `a_node_that_has_applied_a_fork_within_a_term_serves_no_new_shard_even_after_a_restart` | `a_leader_that_wakes_beside_a_laggard_commits_nothing_and_does_not_stop_its_twin`, in which the loser applies nothing, and `nor_does_its_node_serve_a_shard_that_the_others_have_split_off` |
| `a_row_of_a_losing_history_does_not_count_after_a_crash`, `a_row_of_a_fork_within_a_term_does_not_count_after_a_snapshot`, `a_row_of_a_dropped_replica_does_not_count_for_its_next_state`, `the_rows_that_count_agree_with_the_coins_whatever_follows_a_fork` | `a_leader_that_wakes_beside_a_laggard_commits_nothing_and_does_not_stop_its_twin` and `the_first_disk_of_a_leader_may_come_back_in_place_of_its_twin`. The loser applies nothing, and so writes no row. |
| `a_row_of_an_abandoned_snapshot_does_not_count_after_an_accepted_loss`, `a_row_that_is_newer_than_its_snapshot_does_not_count_after_an_accepted_loss`, `a_row_of_a_deleted_learner_does_not_count_for_its_successor`, `a_snapshot_does_not_replace_entries_that_were_applied_during_its_fetch`, `a_snapshot_does_not_replace_entries_that_were_stored_before_its_offer_and_applied_since` | Fates: `Silent OldDisk Stays`, holders `ab`, witnesses `Sound`. Only committed rows travel in a snapshot, and no loss is accepted. The storms check rows above a state's serial, with the planted bug `history-ahead`. |

### `sim/tests/old_starts/four_voters`

| removed | successor |
| --- | --- |
| `two_of_four_do_not_cover_for_a_silent_voter`, `two_old_disks_of_four_that_forget_an_election_leave_one_history` | `four_voters_keep_one_history_though_five_have_tried_to_elect_another_leader` |

### `sim/tests/old_starts/moved_away`

| removed | successor |
| --- | --- |
| `the_loss_of_whole_disks_does_not_revive_a_shard_that_has_moved_away` | `former_members_do_not_revive_a_shard` |
| `a_shard_that_had_moved_away_comes_back_once_its_holders_say_that_they_have_lost_it`, `a_shard_that_had_moved_away_comes_back_when_its_loss_is_accepted_by_name` | `a_shard_that_every_node_has_forgotten_waits_for_a_majority_of_its_true_members` |
| `a_node_that_had_left_before_the_backup_is_not_waited_for` | Fates: `OldDisk OldDisk OldDisk`, holders `abc`, witnesses `Sound` |
| `a_provisional_replica_does_not_stop_a_first_shard_that_has_partly_moved` | `former_members_do_not_revive_the_range_of_a_new_shard_that_has_moved` |
| `a_restore_that_keeps_the_nodes_of_a_source_shard_leaves_no_range_without_a_replica` | `a_new_shard_that_all_its_members_have_forgotten_is_not_made_again` |

### `sim/tests/old_starts/new_starts`

| removed | successor |
| --- | --- |
| `a_twin_beside_an_old_disk_loses_no_answer`, `a_new_leader_inherits_no_shortcut_with_a_new_start` | `a_twin_beside_a_forgetful_leader_loses_no_ack` |
| `a_twin_between_two_starts_of_one_run_takes_the_shortcut_away` | `a_twin_between_two_starts_loses_no_ack` |
| `one_store_gives_the_shortcut_back_and_it_is_then_passed_on` | `a_shard_goes_on_with_two_witnesses`: a rolling restart; handovers and a split |
| `a_voter_that_is_back_after_a_long_wait_makes_up_for_a_store` | `a_shard_that_has_long_lacked_a_voter_and_its_witnesses_goes_on_when_those_return` |

### `sim/tests/old_starts/old_disks`

| removed | successor |
| --- | --- |
| `a_replica_that_was_told_of_a_commit_does_not_let_its_group_go_on_without_it` | `a_second_old_disk_does_not_lift_the_fence_of_the_first` |
| `control_the_second_replica_only_restarts` | Fates: `Restarts OldDisk Stays`, holders `ab`, witnesses `Sound` |
| `two_old_disks_are_noticed`, `disks_that_go_back_by_less_than_a_second_are_noticed`, `control_the_marks_are_written_first` | Fates: `OldDisk OldDisk Stays`, holders `ab`, witnesses `Sound` |
| `three_old_disks_are_noticed` | Fates: `OldDisk OldDisk OldDisk`, holders `abc`, witnesses `Sound` |
| `a_restore_of_every_disk_and_the_archive_is_noticed` | `a_restore_of_every_disk_is_noticed`, expected to fail as before |
| `disks_that_go_back_to_a_moment_in_an_outage_of_the_archive_are_noticed` | `a_word_that_was_never_marked_may_be_forgotten` |
| `former_members_that_have_revived_a_shard_stop_once_they_reach_its_present_ones`, `a_revived_shard_with_a_lower_version_does_not_disturb_the_true_one`, `a_revived_shard_with_as_high_a_version_does_not_destroy_the_true_one`, `a_revived_side_may_have_answered_although_no_mark_says_so`, `a_revived_shard_with_a_higher_version_stops_too`, `a_revived_shard_with_the_same_version_stops_too`, `a_revived_shard_stops_even_if_nothing_shows_that_it_is_the_revived_one`, `a_revived_shard_that_has_replaced_all_its_members_deletes_no_true_replica`, `former_members_keep_what_they_accepted_before_they_stopped` | `former_members_do_not_revive_a_shard`. The revival does not begin. See [what is weaker](#what-is-weaker). |
| `true_replicas_that_have_stopped_serve_again_after_a_restart`, `true_replicas_that_have_stopped_serve_again_after_an_accepted_loss` | `the_true_members_may_restart_and_move_on_beside_the_former_ones` |

### `sim/tests/old_starts/old_tails`

| removed | successor |
| --- | --- |
| `the_tail_of_a_deposed_leader_is_contested`, `a_deposed_leader_that_rejoined_too_early_to_judge_its_tail_does_not_keep_it`, `a_deposed_leader_that_rejoined_beside_a_longer_log_does_not_keep_its_tail`, `what_a_deposed_leader_never_committed_is_undone_although_its_successors_marks_are_lost`, `the_tail_of_a_replica_that_loses_the_election_is_overwritten`, `a_follower_that_catches_up_takes_no_tail_for_released_before_it_has_the_eras_first_entry`, `a_split_that_was_never_committed_is_dropped`, `a_move_that_was_never_committed_goes_ahead` | `the_tail_of_a_deposed_leader_does_not_come_back` |
| `a_tail_is_uncontested_if_only_its_own_leader_has_gone_on`, `a_second_accepted_loss_waits_for_the_directory_and_skips_the_era_of_its_route` | Fates: `OldDisk OldDisk Silent`, holders `abc`, witnesses `Sound`. Attack `lost-twice` |
| `the_newest_disks_keep_their_tail_if_only_the_marks_are_lost`, `one_vouch_begins_one_era_although_a_voter_hears_the_directory_late`, `one_vouch_begins_one_era_although_it_reaches_a_voter_late`, `one_vouch_begins_one_era_although_a_voter_has_rejoined_before_it`, `one_vouch_begins_one_era_although_a_voter_has_never_restarted`, `a_voter_that_has_rejoined_before_the_loss_is_accepted_still_needs_its_own_vouch`, `a_voter_shares_only_the_loss_that_it_saw_when_it_rejoined`, `the_newest_disks_give_up_only_what_no_majority_has_stored`, `the_newest_disks_keep_their_last_acked_entry_however_few_voters_there_are`, `an_acked_entry_stays_although_the_other_voter_that_has_it_is_silent`, `a_vouch_that_names_the_shard_does_not_wait_for_the_directory` | `the_newest_disks_keep_their_last_ack`, which needs no operator |
| `the_first_leader_of_an_era_is_not_ordered_away_until_its_replay_has_judged_the_tail`, `the_first_leader_of_an_era_stays_although_it_is_slow_until_its_replay_has_judged_the_tail`, `the_first_leader_of_an_era_hands_over_during_its_replay_if_it_is_unfit_to_lead`, `the_first_leader_of_an_era_steps_down_during_its_replay_if_its_disk_hangs` | Mechanism only: no leader replays, so any may hand over. |
| `a_deposed_leader_that_rejoined_before_the_vouch_does_not_keep_what_only_a_minority_has` | `nor_does_it_among_five` |
| `a_first_loss_beside_a_reverted_machine_is_not_passed_over`, `a_follower_does_not_excuse_a_second_loss_by_the_vouch_for_the_first`, `a_vouch_for_a_second_loss_begins_an_era_on_a_voter_that_missed_the_first`, `a_machine_that_is_reverted_to_the_time_of_a_first_loss_does_not_excuse_a_second`, `a_replica_that_has_seen_the_marks_come_back_needs_no_number_to_notice_a_second_loss`, `a_reverted_machine_does_not_excuse_a_second_loss_that_leaves_the_register_as_the_first_did` | Fates: `Silent Reverted Stays`, holders `ab`, witnesses `OldDisk`. Attack `lost-twice` |
| `the_successor_of_a_sole_voter_gives_up_what_only_it_has_stored`, `the_newest_disks_keep_their_acked_entries_at_every_step_of_a_sole_voters_move` | `the_newest_disks_keep_their_acks_at_every_step_of_a_sole_voters_move` |
| `an_entry_that_was_committed_and_replaced_is_undone_although_the_marks_of_that_are_lost` | `a_word_that_was_never_marked_may_be_forgotten` |
| `a_tail_is_not_judged_until_every_store_answers` | Fates: `Stays OldDisk OldDisk`, holders `abc`, witnesses `Swapped` |
| `a_split_is_proposed_only_once_every_entry_before_it_is_released` | `a_split_waits_for_its_mark_and_is_not_put_off_by_writes` |
| `the_new_shard_of_a_split_that_was_applied_and_never_released_begins_an_era_too` | `a_split_that_was_never_marked_makes_no_shard` |

### `sim/tests/old_starts/outages`

| removed | successor |
| --- | --- |
| `a_leader_without_the_archive_hands_over_to_a_voter_that_has_it`, `every_leader_of_a_host_whose_exchange_hangs_hands_over`, `a_leader_without_the_archive_passes_over_a_voter_whose_disk_hangs` | `every_leader_of_a_node_without_witnesses_gives_way_to_a_voter_that_has_them` |
| `nobody_is_offered_the_leadership_during_an_outage` | `a_leader_gives_way_only_if_a_follower_reaches_the_witnesses` |
| `a_shard_goes_on_after_two_handovers_in_quick_succession` | `a_shard_goes_on_with_two_witnesses`: two quick handovers |
| `a_shard_goes_on_in_an_outage_once_its_deposed_leader_is_back` | `a_shard_goes_on_with_two_witnesses`: a deposed leader |
| `a_shard_goes_on_in_an_outage_after_two_elections_in_a_row` | `a_shard_goes_on_with_two_witnesses`: two elections |
| `a_shard_goes_on_through_a_rolling_restart_of_its_processes_in_an_outage`, `a_shard_goes_on_with_one_store_through_reboots_in_turn_and_a_crash_of_all_its_processes`, `a_shard_goes_on_after_a_follower_has_rebooted_in_an_outage` | `a_shard_goes_on_with_two_witnesses`: a rolling restart; a restart of all. Attack `reboots-in-outage` |
| `a_shard_goes_on_in_an_outage_after_its_leader_has_crashed_with_an_entry_that_nobody_else_has`, `a_shard_goes_on_with_one_store_after_its_leader_has_crashed_with_an_entry_that_nobody_else_has` | `a_shard_goes_on_with_two_witnesses`: a leader that crashes with an entry of its own |
| `a_shard_goes_on_in_an_outage_after_all_its_processes_have_crashed` | `a_shard_goes_on_with_two_witnesses`: a restart of all. Attack `restarts-in-outage` |
| `a_shard_goes_on_in_an_outage_after_a_followers_entry_is_overwritten`, `a_shard_goes_on_with_one_store_after_a_followers_entry_is_overwritten`, `a_shard_waits_for_its_slow_store_after_a_followers_entry_is_overwritten` | `a_shard_goes_on_with_two_witnesses`: a follower's entry is overwritten. Attack `overwritten-in-outage` |
| `a_leader_says_that_a_read_waits_for_a_voter_or_a_store`, `a_shard_goes_on_with_one_store_after_a_power_cut` | `a_power_cut_needs_every_witness_and_no_operator`. `a_shard_goes_on_with_two_witnesses`: a restart of all |
| `a_shard_goes_on_after_twins_that_each_reached_one_store`, `a_mark_that_is_in_only_one_store_may_stand_for_an_answer` | `the_third_witness_decides_between_twins_that_each_reached_one` |
| `a_shard_goes_on_once_its_voter_is_back_although_the_archive_is_full` | `a_shard_that_has_long_lacked_a_voter_and_its_witnesses_goes_on_when_those_return`. Attack `zone-and-archive` |
| `rounds_that_fail_or_are_late_beside_a_working_archive_open_no_shortcut`, `a_round_is_not_late_while_its_thread_does_not_run` | No answer is given without a mark: `a_majority_commits_nothing_without_two_witnesses` |

### `sim/tests/old_starts/releasing`

| removed | successor |
| --- | --- |
| `a_shard_that_lacks_a_voter_and_a_store_waits_for_either` | `a_shard_that_has_long_lacked_a_voter_and_its_witnesses_goes_on_when_those_return` |
| `a_shard_needs_every_store_once_after_a_voter_is_dropped` | `a_shard_goes_on_with_two_witnesses`: a dropped voter |
| `with_every_voter_a_shard_goes_on_in_an_outage_through_handovers_and_splits`, `a_move_waits_for_the_end_of_an_outage_and_the_shard_does_not` | Attack `changes-in-outage`. `a_shard_goes_on_with_two_witnesses`: handovers and a split; a move |
| `a_new_leader_needs_a_store_if_a_voter_was_down_at_its_election` | `a_shard_goes_on_with_two_witnesses`: a rolling restart |
| `a_leader_that_has_overwritten_a_released_entry_does_not_take_the_shortcut`, `a_leader_that_wakes_beside_its_clone_answers_no_read`, `a_leader_that_wakes_beside_its_clone_releases_nothing_and_does_not_stop_the_clone` | `a_leader_that_wakes_beside_a_laggard_commits_nothing_and_does_not_stop_its_twin` |
| `a_leader_that_the_marks_have_stopped_goes_on_once_the_loss_is_accepted` | `the_first_disk_of_a_leader_may_come_back_in_place_of_its_twin` |
| `a_new_shard_does_not_begin_in_a_history_that_cannot_release_its_split` | `a_split_waits_for_its_mark_and_is_not_put_off_by_writes` |
| `two_voters_that_forget_an_answer_which_took_the_shortcut_are_noticed` | Fates: `OldDisk OldDisk Silent`, holders `abc`, witnesses `Sound` |
| `no_two_histories_are_released_whatever_the_moment_of_the_fault` | `no_schedule_gives_two_histories_a_stale_read_or_a_needless_wait` |

### `sim/tests/old_starts/restarts`

| removed | successor |
| --- | --- |
| `machines_that_a_shard_has_left_release_no_rival_in_an_outage`, `two_machines_that_a_shard_has_left_release_no_rival_beside_a_voter_that_was_cut_off`, `two_machines_that_a_shard_has_left_release_no_rival_by_starting_in_turn` | `machines_that_a_shard_has_left_commit_no_rival` |
| `nothing_is_released_after_a_cold_backup_until_a_mark_lies_beyond_it` | Fates: `OldDisk OldDisk OldDisk`, holders `abc`, witnesses `Away`. `a_sole_voter_that_forgets_refuses` |
| `a_restart_beside_a_reverted_machine_releases_no_rival_in_an_outage` | Fates: `Reverted OldDisk Stays`, holders `ab`, witnesses `Away`. Attack `restart-beside-reverted` |
| `a_machine_that_a_shard_has_left_releases_no_rival_by_restarting_beside_a_reverted_one`, `a_machine_that_a_shard_has_left_releases_no_rival_by_waking_beside_a_reverted_one` | `a_twin_that_is_the_last_holder_is_waited_for` and `a_twin_beside_a_forgetful_leader_loses_no_ack` |
| `a_clone_with_its_memory_that_restarts_loses_no_answer_beside_an_old_disk`, `a_clone_with_its_memory_loses_no_answer_beside_an_old_disk` | `a_twin_beside_a_forgetful_leader_loses_no_ack` |

### `sim/tests/old_starts/reverted`

| removed | successor |
| --- | --- |
| `a_reverted_leader_does_not_take_its_lost_mark_for_its_own` | `a_reverted_leader_does_not_erase_its_lost_mark` |
| `a_leader_that_is_reverted_to_before_a_drop_answers_no_stale_read_from_the_other_store` | `a_leader_that_is_reverted_to_before_a_drop_does_not_go_on_with_the_dropped_voter` |
| `a_shard_whose_machines_are_all_reverted_releases_no_rival_of_a_marked_entry` | Fates: `Reverted Reverted Reverted`, holders `abc`, witnesses `Sound` |
| `a_reverted_leader_does_not_count_acknowledgements_of_its_lost_entry` | `a_reverted_leader_counts_no_reply_to_its_lost_entry` |
| `a_reverted_leader_that_overwrites_a_released_entry_inherits_no_shortcut` | Fates: `Reverted Silent Stays`, holders `ab`, witnesses `Away` |
| `a_reverted_leader_releases_no_rival_by_a_store_that_has_gone_back_too`, `a_reverted_leader_answers_no_stale_read_by_a_store_that_has_gone_back_too` | Fates: `Reverted Silent Stays`, holders `ab`, witnesses `OldDisk`, and `Reverted Stays Stays` |
| `a_snapshot_that_replaces_a_released_entry_is_remembered_even_through_a_crash`, `a_reverted_leader_does_not_replace_its_released_entry_by_a_snapshot`, `a_later_leader_does_not_replace_an_applied_entry_of_its_lost_history_by_a_snapshot` | `no_snapshot_replaces_the_last_copy` |
| `a_leader_inherits_no_shortcut_beside_a_rival_of_its_term` | `a_term_that_is_handed_over_twice_has_one_history` |
| `a_leader_that_crashes_does_not_disown_what_it_has_released` | Fates: `Restarts Reverted Stays`, holders `ab`, witnesses `Away` |
| `a_reverted_leader_answers_no_read_without_an_entry_that_it_has_forgotten` | `a_reverted_leader_answers_no_read_without_a_commit_that_it_has_forgotten` |
| `a_reverted_follower_exits_when_it_hears_of_what_it_has_acknowledged` | Fates: `Stays Reverted Stays`, holders `abc`, witnesses `Sound`. It now catches up, and need not exit. |
| `no_answer_is_wrong_whenever_a_machine_is_reverted_or_cloned` | `no_schedule_gives_two_histories_a_stale_read_or_a_needless_wait` |

### `sim/tests/old_starts/revived_routes`

| removed | successor |
| --- | --- |
| `true_replicas_serve_again_though_their_views_have_the_revived_members`, `a_true_replica_that_is_chosen_after_its_partners_begins_no_second_era`, `true_replicas_serve_again_after_the_revived_shard_has_replaced_all_its_members_and_its_marks_are_lost`, `an_accepted_loss_that_does_not_name_the_shard_chooses_no_side`, `one_replica_that_is_chosen_beside_a_serving_shard_does_not_disturb_it` | `the_true_members_may_restart_and_move_on_beside_the_former_ones`. No second history arises, so there is no side to choose. |

### `sim/tests/old_starts/shortcut`

| removed | successor |
| --- | --- |
| `three_disks_that_go_back_by_a_moment_are_noticed` | Fates: `OldDisk OldDisk OldDisk`, holders `abc`, witnesses `Sound` |
| `the_only_disk_of_a_shard_that_goes_back_by_a_moment_is_noticed` | `a_sole_voter_that_forgets_refuses` |
| `the_store_that_works_has_the_mark_of_each_answer`, `disks_that_go_back_as_the_stores_swap_are_noticed` | Fates: `OldDisk OldDisk OldDisk`, holders `abc`, witnesses `Swapped` |
| `machines_that_are_all_reverted_answer_no_stale_read`, `one_failed_round_does_not_open_the_shortcut`, `a_round_that_a_pause_has_made_late_does_not_open_the_shortcut`, `marks_that_can_be_read_stop_a_leader_whose_rounds_fail`, `machines_that_are_reverted_to_an_outage_try_the_archive_afresh`, `machines_that_are_all_reverted_release_no_rival_in_an_outage`, `machines_that_are_reverted_to_an_outage_release_no_rival_at_once`, `machines_that_are_reverted_to_an_outage_answer_no_stale_read_at_once`, `machines_that_are_reverted_to_a_hung_archive_release_no_rival_at_once`, `machines_that_are_reverted_to_a_hung_exchange_release_no_rival`, `machines_that_show_a_sign_of_their_revert_to_a_hung_archive_release_no_rival_and_no_stale_read`, `machines_that_are_all_reverted_release_no_rival_beside_a_slow_archive` | Fates: `Reverted Reverted Reverted`, holders `abc`, witnesses `Away`, and `Sound`. Attack `reverted-into-outage` |
| `only_the_first_answer_of_an_outage_waits_and_the_first_after_it_has_a_mark`, `a_false_sign_of_a_revert_delays_only_the_next_answer_of_an_outage` | Attack `changes-in-outage`, since no answer waits for the archive |
| `no_two_histories_are_released_beside_a_working_archive_however_many_voters_forget` | `no_schedule_gives_two_histories_a_stale_read_or_a_needless_wait` |
| `voters_that_forget_an_answer_of_an_outage_are_noticed` | Fates: `OldDisk OldDisk OldDisk`, holders `abc`, witnesses `Away`. Attack `forgotten-in-outage` |
| `a_link_that_keeps_breaking_does_not_stop_the_answers_of_an_outage` | `a_shard_goes_on_with_two_witnesses`: a link to a follower that keeps breaking |
| `two_disks_that_go_back_beside_a_reverted_machine_as_the_stores_swap_are_noticed` | Fates: `OldDisk OldDisk Reverted`, holders `abc`, witnesses `Swapped` |
| `disks_that_go_back_as_the_stores_swap_are_noticed_although_they_are_vouched_for` | Fates: `OldDisk OldDisk Silent`, holders `abc`, witnesses `Swapped` |
| `machines_that_a_shard_has_left_release_no_rival_as_the_stores_swap` | `machines_that_a_shard_has_left_commit_no_rival` |
| `machines_that_are_reverted_as_the_stores_swap_release_no_rival` | Fates: `Reverted Reverted Reverted`, holders `abc`, witnesses `Swapped` |

### `sim/tests/old_starts/stalls`

| removed | successor |
| --- | --- |
| `four_of_five_serve_after_each_has_restarted` | `four_of_five_go_on_after_each_has_restarted` |
| `two_of_three_serve_after_one_has_restarted`, `two_of_three_serve_after_one_process_has_restarted`, `two_of_three_serve_after_a_power_cut` | `a_shard_goes_on_with_two_witnesses`: a dead leader and a restart; a dead leader and a restart of both others |
| `a_shard_serves_after_one_empty_disk_and_one_restart` | Attack `empty-disk-and-restart` |
| `an_old_disk_does_not_rejoin_with_a_reverted_machine_alone`, `a_restart_on_a_reverted_machine_does_not_rejoin_with_another_alone` | Fates: `Silent OldDisk Reverted`, holders `abc`, witnesses `Away` |
| `a_shard_serves_after_a_power_cut_while_the_archive_is_down`, `control_the_archive_comes_back` | Attack `restarts-in-outage`. If the witnesses restart too, they need one store: `power-cut` |
| `two_of_three_serve_while_the_archive_is_down`, `two_of_three_serve_while_one_store_is_down`, `control_every_store_is_up` | `a_shard_goes_on_with_two_witnesses`: a dead voter. Attack `zone-and-archive` |

### `sim/tests/old_starts/twins`

| removed | successor |
| --- | --- |
| `a_machine_that_is_reverted_with_its_memory_is_noticed_by_a_peer_that_knows_better` | Fates: `Silent Reverted Stays`, holders `ab`, witnesses `Sound` |
| `control_a_machine_that_is_reverted_without_its_memory` | Fates: `Silent OldDisk Stays`, holders `ab`, witnesses `Sound` |
| `a_true_vouch_does_not_cover_a_shard_that_is_born_on_a_stand_in`, `control_the_hung_process_was_never_vouched_for` | `a_hung_process_does_not_stand_in_for_its_twin_in_a_new_shard` |
| `a_hung_process_that_long_hears_only_of_the_new_shard_does_not_take_its_stand_in_with_it`, `control_the_hung_process_hears_of_the_source_shard_first` | `a_hung_process_does_not_take_its_stand_in_with_it` |
| `late_answers_do_not_make_a_replica_current`, `late_answers_do_not_make_a_replica_current_whose_clock_stood_still`, `a_vouch_that_takes_the_line_for_more_than_it_says_loses_no_answer`, `control_the_answers_are_lost` | `late_answers_to_a_paused_start_lose_no_ack`. Attack `stopped-clock` |
| `a_peer_tells_of_a_forgotten_start_though_its_first_answer_was_lost`, `control_the_first_answer_arrives`, `a_peer_tells_of_a_forgotten_start_that_skipped_rejoining` | `a_restart_does_not_make_an_old_disk_pass_for_current` |
| `a_vouch_for_a_clone_does_not_fork_the_shard`, `control_the_clone_reaches_both_partners` | `a_leader_that_wakes_beside_a_laggard_commits_nothing_and_does_not_stop_its_twin` |

### `sim/tests/old_starts/two_histories`

| removed | successor |
| --- | --- |
| `a_replica_with_entries_that_its_group_has_lost_stops_and_keeps_them`, `a_replica_that_has_stopped_is_kept_through_restarts` | `a_replica_that_is_contradicted_keeps_its_entries_through_restarts_a_drop_and_a_move` |
| `a_replica_that_was_dropped_before_it_came_back_keeps_the_lost_entries`, `a_replica_that_was_dropped_long_after_the_loss_keeps_the_lost_entries`, `a_snapshot_does_not_replace_the_lost_entries`, `a_new_replica_on_the_same_node_does_not_replace_the_lost_entries`, `lost_entries_are_kept_when_the_group_no_longer_remembers_the_loss`, `a_lost_change_of_members_does_not_stop_the_group` | Fates: `Silent OldDisk Stays`, holders `ab`, witnesses `Sound`: the group waits for the holder, and drops nobody. See [what is weaker](#what-is-weaker). |
| `holders_of_a_move_that_was_given_up_do_not_serve_in_place_of_the_group`, `holders_that_have_met_the_later_era_are_not_resumed_by_an_accepted_loss`, `holders_of_a_move_that_was_given_up_do_not_serve_beside_a_group_that_has_dropped_them`, `a_group_that_has_made_more_changes_than_it_gave_up_goes_on_beside_their_holder`, `a_lone_holder_of_a_move_that_was_given_up_does_not_stop_the_group` | `two_founders_that_forget_a_move_do_not_go_on_without_its_holders` |

### `sim/tests/old_starts/unreleased_fork`

| removed | successor |
| --- | --- |
| `a_replica_rejoins_although_a_false_vouch_has_undone_entries_that_were_never_released` | `a_word_that_was_never_marked_may_be_forgotten`. Attack `unmarked-fork` |

### `directory/src/provenance`

| removed | successor |
| --- | --- |
| `a_view_that_catches_up_knows_the_same_leaders_as_the_directory`, `a_view_that_is_too_old_to_compare_is_neither_replaced_nor_dismissed` | Attack `forgotten-directory`. A directory that has gone back commits nothing, so no rival view arises. |

### `directory/tests/directory/before_witnesses`

| removed | successor |
| --- | --- |
| `what_was_stored_before_witnesses_is_read_whole` | The upgrade reads these formats now, and `crates/tollgate/tests/releases` tests it. |

### `directory/tests/directory/commands`

| removed | successor |
| --- | --- |
| `a_vouch_that_is_carried_out_late_does_not_cover_a_later_start`, `a_finished_vouch_does_not_reach_a_later_start`, `a_vouch_covers_only_the_start_that_is_running` | Mechanism only: there is no vouch. Attack `old-disk-beside-directory` keeps the fault. |

### `directory/tests/directory/credentials`

| removed | successor |
| --- | --- |
| `a_revocation_reaches_nodes_whose_views_are_ahead_of_a_directory_that_has_gone_back`, `a_revocation_reaches_a_node_that_was_further_ahead_than_the_others_and_returns_late`, `a_revocation_reaches_a_node_that_alone_was_ahead_and_returns_late`, `a_lost_view_does_not_bring_a_revoked_token_back_after_the_directory_has_gone_back_twice`, `a_node_takes_a_peers_view_that_has_passed_its_own`, `a_token_that_was_issued_in_lost_changes_is_void_everywhere` | Attack `forgotten-directory` |
| `a_revocation_can_be_repeated_and_every_lane_keeps_it_though_the_directory_loses_it` | `a_revocation_can_be_repeated_and_every_lane_keeps_it`. Attack `forgotten-directory` |
| `a_former_member_that_has_passed_the_true_version_cannot_bring_a_revoked_token_back`, `a_view_from_a_former_member_spreads_to_no_peer_and_the_true_directory_replaces_it` | Attack `forgotten-directory`, with a move. Attack `revival` |

### `directory/tests/directory/giving_up`

| removed | successor |
| --- | --- |
| `a_loss_must_be_accepted_for_every_shard_at_stake` | `a_refusal_names_every_shard_at_stake` |
| `no_alarm_says_that_a_disk_is_gone_when_it_may_only_be_unmounted` | Mechanism only: the advice of the alarm for a stalled rejoin. Attack `unmounted-disk` keeps the fault. |

### `directory/tests/directory/healing`

| removed | successor |
| --- | --- |
| `a_stalled_shard_says_whom_it_waits_for_and_what_to_do` | Mechanism only: a start waits for nobody. `a_shard_goes_on_with_two_witnesses`: a dead leader and a restart |
| `a_shard_that_none_of_its_known_nodes_holds_raises_an_alarm`, `a_range_that_its_known_shard_has_split_off_raises_an_alarm_if_the_split_cannot_be_recorded` | Attack `forgotten-directory`. These alarms were for a directory that serves from an old backup. |

### `directory/tests/directory/lost_views`

| removed | successor |
| --- | --- |
| `a_view_with_a_lost_move_is_replaced_once_the_loss_is_accepted`, `a_lost_view_counts_as_current_only_once_it_has_the_routes_of_the_restored_directory`, `a_view_that_was_given_up_neither_spreads_nor_casts_doubt_whatever_its_moves_and_leaders`, `a_view_with_a_move_that_was_lost_unnoticed_does_not_spread`, `a_view_with_64_leaders_that_were_lost_unnoticed_does_not_spread`, `a_node_with_64_lost_leaders_doubts_its_tokens_though_its_peers_are_unconfirmed`, `a_view_that_has_missed_64_leaders_is_replaced_by_a_peers_and_casts_no_doubt`, `a_view_with_an_era_that_was_lost_unnoticed_does_not_spread`, `a_node_with_a_lost_era_doubts_its_tokens_though_its_peers_are_unconfirmed`, `a_view_with_a_lost_era_does_not_spread_to_a_node_whose_view_is_from_before_the_backup`, `the_alarm_for_a_node_with_a_lost_era_says_that_its_reports_are_ignored`, `a_node_whose_view_was_given_up_takes_a_peers_once_the_directory_has_passed_it`, `nodes_return_to_the_true_directory_after_a_loss_was_accepted_at_former_members` | Attack `forgotten-directory`. A directory that has gone back commits nothing, so no rival view arises. |

### `lane/src/replaying`

| removed | successor |
| --- | --- |
| `a_replay_waits_for_its_era_to_be_recorded_while_the_directory_answers_however_slowly`, `a_replay_waits_neither_for_an_era_that_is_recorded_nor_for_a_silent_directory` | Mechanism only: replays, and the fence tokens that guarded them. |

### `ledger/tests/shard/held`

| removed | successor |
| --- | --- |
| `replies_and_grants_wait_for_the_release_even_if_they_need_no_entry`, `the_feed_and_look_ups_stop_at_the_release`, `uploads_seals_and_the_horizon_wait_for_the_release` | All of these follow applied entries. `WitnessChecker` checks in every run that none is applied before its mark is chosen, and so does `a_majority_commits_nothing_without_two_witnesses`. |
| `a_deposed_leader_sends_those_who_wait_to_the_next`, `a_stalled_leader_refuses_all_but_the_statuses_of_released_payments` | `a_stalled_leader_refuses_all_but_the_statuses_of_applied_payments` |

### `ledger/tests/shard/replay`

| removed | successor |
| --- | --- |
| `a_shard_answers_uploads_and_seals_nothing_until_it_has_replayed`, `a_replay_ends_alike_wherever_it_is_interrupted_and_whatever_claims_the_backup_holds`, `a_late_settle_during_a_replay_does_not_name_the_backups_holder_as_the_spender`, `a_split_is_replayed_just_as_it_is_archived`, `a_coin_that_is_spent_in_the_archive_stays_spent_when_its_lost_parent_is_sent_again`, `a_segment_that_contradicts_the_spool_is_not_replayed`, `a_commit_that_rests_on_a_forgotten_claim_is_refused_after_the_replay`, `a_commit_that_rests_on_a_forgotten_claim_is_refused_although_its_validators_clock_is_ahead`, `a_fence_token_outlasts_a_restart_but_neither_another_fence_nor_the_homes_own_restore`, `a_fence_is_set_only_once_the_spool_has_all_of_the_stream_and_makes_an_upload_due`, `a_new_leader_reads_on_from_where_the_last_one_stopped_unless_a_new_era_has_begun`, `a_replay_stops_waiting_for_records_that_the_other_shard_has_lost_in_its_turn`, `a_shard_gives_statuses_and_ends_claims_while_it_waits_for_other_streams_but_shows_no_coin`, `a_status_is_given_within_ten_seconds_however_long_the_replay`, `a_replayed_split_keeps_its_archived_watermark_although_the_shards_own_is_later`, `ledger_time_resumes_at_the_archived_watermark_although_the_clocks_are_behind_it` | Mechanism only: no shard replays in place. One that has lost an entry refuses (Fates), and the restore is tested by `just_the_payments_that_lack_a_coin_are_dropped_and_the_cover_saves_them_all` and on real processes. |

### `ledger/tests/shard/undo`

| removed | successor |
| --- | --- |
| `the_archive_wins_over_a_tail_that_nobody_is_shown_wherever_the_replay_is_interrupted`, `a_contested_tail_beyond_the_archive_is_undone_and_what_was_released_before_it_stays`, `an_uncontested_tail_is_undone_from_its_first_lone_entry_and_in_that_era_only`, `an_acked_payment_stays_although_the_log_ends_before_it_notes_the_release`, `an_uncontested_tail_stays_unless_a_second_era_has_hidden_the_marks_of_the_first`, `a_log_that_has_missed_an_era_keeps_only_what_is_archived_wherever_the_replay_is_interrupted`, `a_tail_that_has_moved_the_watermark_hides_no_spend_from_the_replay`, `a_replay_passes_over_what_is_older_than_its_log_if_no_other_restore_has_come_between`, `a_log_that_has_missed_an_era_reads_spends_that_are_earlier_than_its_watermark`, `a_log_whose_stream_went_on_below_its_watermark_reads_spends_that_are_earlier_than_that`, `a_released_payment_is_undone_if_the_last_segment_has_promised_a_later_watermark`, `an_undone_output_that_another_shard_has_spent_does_not_come_back_with_its_payment`, `a_tail_is_undone_from_any_place_in_a_page_and_the_spool_goes_on_from_there`, `a_split_is_in_doubt_until_the_archive_has_confirmed_it_or_has_ended`, `a_replay_ends_although_the_archive_contradicts_a_split_that_was_applied`, `a_replay_ends_although_the_log_does_not_note_the_release_of_a_payment_before_an_unarchived_split` | Mechanism only: nothing applied is undone. For the tails themselves: `the_tail_of_a_deposed_leader_does_not_come_back` and `the_newest_disks_keep_their_last_ack`. |

### `multiraft/src/lineage`

| removed | successor |
| --- | --- |
| `a_delay_is_no_fork`, `only_what_cannot_have_been_an_uncommitted_tail_shows_which_history_forgot`, `logs_are_compared_as_far_back_as_both_remember` | Mechanism only: lineages. `a_replica_that_is_contradicted_keeps_its_entries_through_restarts_a_drop_and_a_move` |

### `multiraft/src/vouch`

| removed | successor |
| --- | --- |
| `a_new_doubt_voids_even_a_last_resort_and_a_later_vouch_revives_none` | Mechanism only: there is no vouch. Attack `old-disk-beside-directory` keeps the fault. |

### `sim/src/attacks/claim_limit/hung_disks`

| removed | successor |
| --- | --- |
| `a_leader_whose_disk_hangs_in_the_pause_before_a_split_gives_way` | `a_leader_whose_disk_hangs_just_before_a_split_gives_way` |

### `sim/src/attacks/claim_limit/slow_machines`

| removed | successor |
| --- | --- |
| `claims_end_with_one_very_slow_follower_and_a_sound_archive` | `claims_end_when_a_majority_includes_one_very_slow_follower` |
| `claims_end_among_starved_nodes_with_a_sound_archive` | `claims_end_when_a_node_dies_among_starved_ones` |
| `claims_end_when_a_node_dies_beside_a_slow_archive` | `claims_end_when_a_node_dies_beside_slow_witnesses` |
| `a_dead_validators_claim_ends_quickly_beside_any_archive` | Attack `dead-validator` |
| `claims_end_and_rivals_find_a_winner_beside_any_archive_while_every_voter_is_up`, `claims_end_and_rivals_find_a_winner_while_every_voter_is_up_on_a_somewhat_slow_disk` | `claims_end_and_rivals_find_a_winner_beside_a_slow_archive_while_every_voter_is_up`, `claims_end_beside_slow_witnesses_while_every_voter_is_up`, and `rivals_find_a_winner_beside_slow_witnesses_while_every_voter_is_up`, which is **expected to fail** |
| `claims_end_while_every_voter_is_up_on_a_slow_disk_that_holds_the_archive_too` | `claims_end_while_every_voter_is_up_on_a_slow_disk_that_the_witnesses_share`, expected to fail as before |
| `rivals_find_a_winner_while_every_voter_is_up_on_a_slow_disk_that_holds_the_archive_too` | `rivals_find_a_winner_while_every_voter_is_up_on_a_slow_disk_that_the_witnesses_share`, expected to fail as before |
| `with_witnesses_claims_end_when_a_node_dies_beside_a_very_slow_archive` | `claims_end_when_a_node_dies_beside_a_very_slow_archive` |

### `sim/src/attacks/round_times`

| removed | successor |
| --- | --- |
| `attacks_that_miss_a_step_beside_a_slow_archive_fail_no_other_check` | `every_attack_is_withstood`, beside any archive |
| `answers_keep_their_limits_beside_any_archive` | `every_attack_is_withstood`, beside any archive. For rivals, also `rivals_are_decided_as_quickly_when_marks_take_as_long_as_appends`, expected to fail as before. |

### `sim/src/twin_checker`

| removed | successor |
| --- | --- |
| `a_fifth_voter_that_rejoins_on_its_backlog_cannot_know_of_a_stand_in`, `a_fifth_voter_that_has_heard_of_the_stand_in_must_know`, `a_generation_that_the_stand_in_has_since_raised_tells_a_fifth_voter_nothing`, `a_fifth_voter_that_rejoins_on_later_messages_must_know`, `a_backlog_does_not_excuse_a_voter_that_the_stand_in_needed` | Mechanism only: they tested the checker of the order of starts. A superseded twin may now count, and `WitnessChecker` checks what is applied. |

### `sim/tests/held_answers`

| removed | successor |
| --- | --- |
| `an_heir_answers_in_an_outage`, `an_heir_need_not_have_what_its_predecessor_never_committed`, `an_inherited_shortcut_reopens_no_bug`, `an_heir_must_ask_what_has_been_overwritten`, `an_heir_answers_in_an_outage_after_two_elections_and_after_restarts_within_a_run`, `a_restart_within_a_run_reopens_no_bug`, `a_leader_must_not_disown_what_it_has_committed`, `an_heir_needs_the_testimony_of_every_voter`, `a_twin_between_two_starts_of_one_run_must_be_counted`, `an_heir_must_hear_of_what_a_term_in_between_has_overwritten`, `an_heir_needs_a_round_after_a_new_start_too`, `an_inherited_shortcut_holds_in_wider_searches`, `each_open_bug_spends_a_coin_twice_today`, `the_first_draft_closes_only_the_last_second_and_the_outage`, `the_rule_closes_every_open_bug`, `every_part_of_the_rule_is_needed`, `a_first_stage_leaves_only_reverted_memory_open`, `a_majority_that_forgets_can_still_spend_a_coin_twice_but_only_through_the_shortcut`, `a_majority_that_forgets_can_even_contradict_an_answer_that_a_mark_covers`, `rejoining_with_one_partner_adds_a_double_spend_if_two_disks_are_old`, `a_shard_answers_with_every_voter_or_with_the_archive`, `the_rule_holds_through_three_terms_and_restarts`, `every_voter_is_enough_only_in_an_outage`, `two_voters_that_forget_contradict_no_answer_that_was_given_beside_a_working_archive`, `they_can_still_contradict_an_answer_of_an_outage`, `marks_first_holds_in_wider_searches`, `the_rounds_of_two_histories_meet`, `they_miss_each_other_without_any_one_part`, `one_partner_ends_the_stall`, `one_partner_adds_a_double_spend_if_it_is_reverted_beside_an_old_disk`, `the_proof_of_a_run_adds_one_if_both_machines_are_reverted`, `one_partner_is_safe_with_two_old_disks_or_with_no_outage`, `holding_these_outputs_is_enough`, `each_of_them_must_be_held`, `a_reverted_leader_and_an_old_disk_contradict_no_answer_of_an_outage`, `they_do_without_any_one_rule`, `a_replica_that_restarts_behind_its_leader_catches_up`, `the_rules_hold_wherever_the_two_faults_are`, `old_marks_need_no_check`, `the_late_mark_of_a_lost_history_stops_nobody`, `either_store_is_enough_with_every_voter`, `with_two_stores_a_follower_must_keep_the_entries_of_the_present_term`, `the_cure_ends_the_stall_and_is_safe_with_two_old_disks`, `a_round_after_each_new_start_makes_a_twin_beside_an_old_disk_safe`, `that_round_must_cover_a_new_entry`, `the_additions_hold_in_wider_searches` | Mechanism only: a model of rounds and the shortcut, which ran none of the product. [The models of witnesses](witness-model.md) replace it, and Fates runs its faults on the real code. |

### `sim/tests/rejoin`

| removed | successor |
| --- | --- |
| `the_rule_holds_through_a_split_and_two_moves_with_a_true_vouch`, `the_rule_holds_through_a_split_with_a_partner_rolled_back`, `the_rule_holds_with_a_copy_of_any_age_and_through_a_move_with_a_partner_rolled_back`, `every_bug_that_we_have_had_is_found`, `no_second_quorum_is_completed`, `no_second_quorum_is_completed_by_late_votes`, `each_rule_is_needed` | Mechanism only: a model of the order of starts, on which no answer now rests. The attacks `twin-*` and `two-twins*` keep its faults. |

### `sim/tests/seeds`

| removed | successor |
| --- | --- |
| `history_that_an_abandoned_snapshot_held_back_is_freed`, `a_transfer_of_leadership_may_overtake_the_commit_of_a_removal`, `no_status_is_wrong_in_a_run_with_an_accepted_loss` | None. Each replayed one seed without witnesses, which showed its bug only near the commit that fixed it. |

### `sim/tests/witnessed/open_bugs`

| removed | successor |
| --- | --- |
| `an_old_disk_and_an_empty_one_hide_nothing_that_a_voter_remembers`, `a_group_outlives_two_rival_marks_and_a_restart_of_the_third_witness` | Fixed, with passing tests in `abandoning.rs` and `quorums.rs`: see [old and empty witnesses](../fixed-bugs/old-and-empty-witnesses.md) and [tied marks](../fixed-bugs/tied-marks.md). |

### `sim/tests/witnessed/starts`

| removed | successor |
| --- | --- |
| `a_group_whose_disks_have_all_gone_back_refuses_even_if_the_loss_is_accepted` | `a_group_whose_disks_have_all_gone_back_refuses_until_a_holder_returns` |

### `sim/tests/witnessed_seeds`

| removed | successor |
| --- | --- |
| `twins_and_hostile_clients_get_right_answers` | `twins_get_right_answers`, `hostile_clients_get_right_answers` |
| `every_attack_is_withstood_with_no_vouch` | `every_attack_is_withstood` |
| `rivals_are_decided_quickly_amid_handovers` | `rivals_are_decided_as_quickly_when_marks_take_as_long_as_appends` |

### `topology/src/marks`

| removed | successor |
| --- | --- |
| `a_mark_stays_until_a_log_is_released_beyond_it`, `the_marks_of_a_long_outage_are_merged_in_time` | Mechanism only: nodes' files of marks. |

### `validator/src/validator`

| removed | successor |
| --- | --- |
| `a_fence_token_is_sent_only_with_claims_that_were_asked_for_after_it_was_learnt` | Mechanism only: replays, and the fence tokens that guarded them. |
