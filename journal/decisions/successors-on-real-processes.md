# The faults of the removed tests of real processes stay as tests

Subject: Testing

- **Decision:** Each fault that a test made without witnesses is made again with them, or through a restore. The test asserts the promise, and not the mechanism.
- **Status:** In use. [The review](review-of-successors.md) has the verdicts.
- **Key figure:** 122 tests of 064f1c65 are gone or have moved. 9 of them have no successor here, and the table says why.
- **What lost:** Deleting the tests with their mechanisms, and running the old ones unchanged with witnesses.

## The problem

Rounds in the archive, vouches, eras and replay were deleted. Their tests held many awkward faults, but asserted alarms, log lines and commands that went with them.

## How a fault was translated

| then | now |
| --- | --- |
| A store loses its marks, or goes back | A witness gets an old disk, and the stores lose or lower the witnesses' copies. |
| A shard waits for a vouch | It must pay with no operator. |
| An operator accepts a loss, and the shard replays | The shard must refuse on its old disk. Then `tollgate restore` must give the right coins and statuses. |
| A view is edited to have a lost history | The directory's disks really go back, or a disk of the old cluster is put into the new one. |

The restores in these tests salvage no disk, since the old tests gave theirs up too.

## What the new tests found

- Voters on old disks let a revoked admin list the credentials and run the audit, if the archive lacked the revocation. Those now need a shard's lease. Metrics do not, which is [an open bug](../fixed-bugs/revoked-admin-beside-old-disks.md). `witness abandon` did not either, and now needs `ca.key`.
- Nothing else gave a wrong answer.

## Tests that kept their names and changed

| test | change |
| --- | --- |
| Five in `damaged_log` | They give no vouch, and must recover without one. |
| `access::` the test of refused tokens | It asks for the list of credentials instead of a vouch. |
| `giving_up::a_name_means_the_node_that_runs_and_its_abandoned_id_can_be_removed` | It gives no vouch by name. |
| The tests of `feed` that read from the present | They no longer wait for releases, since an applied entry is final. |
| `archive_mirrors::two_nodes_of_three_drop_nothing_into_complete_copies_of_both_stores` | It has witnesses, so the alarm is now that no store is an original. |
| `archive_mirrors::remounted_stores_are_used_while_a_node_of_the_panel_is_dead` | It has witnesses, so it must run `move-archive` first. It is still expected to fail. |
| Two in `moved_archive` | They restart only the nodes. A shard whose witnesses have restarted now waits for a true store, and so would take no payment to drop. |
| Those that call `init` | They give it witnesses. |
| Those of `old_disks` and `missing_marks` | They have witnesses. The archive is contradicted only if those go back too. |
| The scenario `zone-loss` | The restarted node gets no vouch. |
| The scenario `store-and-node` | Shards that lack a voter and a store must pay, where they had to refuse. |

## The removed tests

Successors are in `crates/tollgate/tests/cluster`, unless their path begins with a crate of `crates/server`. [The simulator's](successors-in-the-simulator.md) have a table of their own.
Tests that went with the old log's format belong to [the stamped log](stamped-log.md), and are not counted here.

### server/archive/tests/archive/marks.rs

| removed | successors | note |
| --- | --- | --- |
| `a_store_that_refuses_deletions_says_so_and_loses_no_mark` | None | A witness replaces one file, and deletes nothing. |
| `no_process_of_a_node_erases_or_overlooks_the_mark_of_another` | `witness::copies::a_running_witness_raises_a_copy_that_another_write_has_lowered` |  |
| `a_reader_misses_no_finished_write_and_the_folder_stays_small` | `witness::copies::an_old_disk_counts_only_once_it_has_the_marks_of_its_copy` | A copy is one file that is replaced whole, so there is no folder to race through. |
| `a_damaged_file_does_not_give_way_to_the_one_before_and_a_lost_store_is_reported` | `witness::copies::each_store_in_turn_may_lose_or_damage_its_copy_or_get_an_earlier_one`, `witness::copies::lost_copies_are_written_again_once_a_roster_names_the_new_start` |  |
| `a_trial_writes_a_file_although_it_has_no_new_mark` | None | It tested the trial round that ended an outage. |
| `a_store_that_has_lost_a_mark_counts_only_once_it_has_it_again` | `witness::copies::a_running_witness_raises_a_copy_that_another_write_has_lowered`, `witness::copies::each_store_in_turn_may_lose_or_damage_its_copy_or_get_an_earlier_one` |  |
| `a_store_that_replaces_another_has_the_marks_of_dead_nodes_before_it_is_believed` | `witness::copies::each_store_in_turn_may_lose_or_damage_its_copy_or_get_an_earlier_one`, `missing_marks::no_process_exits_when_a_lost_store_is_replaced_by_a_copy_of_the_other` | A dead witness's copy is needed only by its own next start. |
| `a_store_that_has_lost_the_marks_of_a_dead_node_does_not_answer_without_them` | `witness::copies::an_old_disk_counts_only_once_it_has_the_marks_of_its_copy` |  |
| `each_store_in_turn_loses_the_marks_of_a_dead_node_and_gets_them_back` | `witness::copies::each_store_in_turn_may_lose_or_damage_its_copy_or_get_an_earlier_one` |  |
| `marks_that_every_store_has_lost_stay_missing_until_their_node_replaces_them` | `witness::copies::lost_copies_are_written_again_once_a_roster_names_the_new_start`, `missing_marks::a_cluster_that_goes_back_whole_refuses_if_the_archive_has_lost_the_marks` |  |
| `a_loss_keeps_its_number_and_the_next_has_another` | `missing_marks::a_cluster_that_goes_back_whole_refuses_if_the_archive_has_lost_the_marks` | Losses were numbered so that a vouch could excuse one. Nothing excuses one now. |
| `two_losses_are_told_apart_although_both_take_the_register` | `missing_marks::a_cluster_that_goes_back_whole_refuses_if_the_archive_has_lost_the_marks` | The same. It was expected to fail. |
| `two_losses_are_told_apart_although_only_a_round_has_written_in_between` | `missing_marks::a_cluster_that_goes_back_whole_refuses_if_the_archive_has_lost_the_marks` | The same. It was expected to fail. |
| `a_start_on_an_old_disk_gives_a_store_the_marks_that_it_has_lost_and_not_just_its_own` | `witness::copies::an_old_disk_counts_only_once_it_has_the_marks_of_its_copy`, `witness::copies::each_store_in_turn_may_lose_or_damage_its_copy_or_get_an_earlier_one` |  |
| `a_folder_that_has_lost_its_newest_file_is_restored_or_else_reported` | `witness::copies::each_store_in_turn_may_lose_or_damage_its_copy_or_get_an_earlier_one`, `missing_marks::old_nodes_and_one_old_witness_refuse_beside_an_earlier_copy_of_the_marks` |  |
| `a_node_that_wrote_no_mark_while_a_store_was_down_is_not_reported_missing` | `archive_outages::a_cluster_that_has_rebooted_goes_on_although_a_store_is_lost` |  |
| `the_loss_of_the_last_write_from_every_store_is_noticed` | `missing_marks::old_nodes_and_one_old_witness_refuse_beside_an_earlier_copy_of_the_marks` | It was expected to fail. |
| `the_loss_of_all_that_the_last_round_wrote_is_noticed` | `missing_marks::old_nodes_and_one_old_witness_refuse_beside_an_earlier_copy_of_the_marks` | It was expected to fail. |
| `a_machine_that_is_reverted_with_its_memory_does_not_hide_the_loss_of_its_marks` | `old_disks::two_old_disks_wait_for_the_third_and_its_feed_then_gives_every_ack`, `missing_marks::a_running_cluster_writes_its_lost_marks_again_although_a_node_and_a_witness_are_down` | Nodes keep no marks now, so a reverted one has none to hide. [The simulator](successors-in-the-simulator.md) reverts nodes with their memory. |
| `no_round_of_a_reverted_machine_passes_over_its_lost_marks` | None | The same. |
| `a_reverted_machine_writes_to_a_store_that_has_lost_its_marks_only_what_another_has_kept` | None | The same. |
| `a_machine_that_has_found_its_marks_lost_passes_no_round_for_a_read_either` | None | The same. |

### server/archive/tests/archive/mirrors.rs

| removed | successors | note |
| --- | --- | --- |
| `revocations_outlast_the_loss_of_each_store_in_turn` | `revoked_tokens::nodes_that_know_nothing_of_a_revocation_serve_every_token_but_that_one` | The archive keeps no revocations. |
| `a_new_store_has_the_revocations_before_it_is_believed` | `missed_revocations::nodes_that_all_go_back_while_the_archive_is_down_do_nothing_for_a_revoked_admin` | The same. |
| `marks_never_fall_and_are_the_highest_of_the_stores_that_answer` | `witness::copies::a_running_witness_raises_a_copy_that_another_write_has_lowered`, `witness::copies::each_store_in_turn_may_lose_or_damage_its_copy_or_get_an_earlier_one` |  |
| `a_replay_does_not_take_a_lost_segment_for_the_end_of_its_stream` | `disasters::losses::a_gap_or_damage_retires_nothing_and_a_drill_changes_nothing` |  |

### server/archive/tests/archive/prompt_marks.rs

| removed | successors | note |
| --- | --- | --- |
| `a_slower_store_is_waited_for_and_one_that_hangs_only_once` | `witness::copies::a_store_that_hangs_holds_up_no_start_no_mark_and_no_other_copy` |  |
| `requests_that_hang_beside_working_stores_do_not_make_an_exchange_late` | `witness::copies::a_store_that_hangs_holds_up_no_start_no_mark_and_no_other_copy` |  |
| `a_regular_write_that_hangs_beside_a_working_store_does_not_make_an_exchange_late` | `witness::copies::a_store_that_hangs_holds_up_no_start_no_mark_and_no_other_copy` | No mark waits for a store. |
| `a_deletion_that_hangs_beside_a_working_store_does_not_make_an_exchange_late` | None | A witness deletes nothing. |
| `a_write_that_arrives_late_lowers_no_mark` | `witness::copies::a_running_witness_raises_a_copy_that_another_write_has_lowered` | A copy can now be low for a second. It is a second line, and no longer the only one. |
| `an_exchange_that_needs_every_store_tells_of_the_first_and_waits_once_for_one_that_hangs` | `witness::copies::a_store_that_hangs_holds_up_no_start_no_mark_and_no_other_copy` |  |
| `a_reverted_machine_can_read_its_lost_marks_before_it_has_confirmed_a_store_again` | None | The same as for the reverted machines of `marks`. |
| `a_rejoin_comes_to_read_a_slow_store_and_is_not_held_up_by_one_that_hangs` | `witness::copies::a_store_that_hangs_holds_up_no_start_no_mark_and_no_other_copy` |  |

### server/mesh/tests/mesh/links.rs

| removed | successors | note |
| --- | --- | --- |
| `a_message_shows_that_its_link_is_a_new_one` | None | Only rounds used the number of a link. |

### server/storage/tests/checkpoints.rs

| removed | successors | note |
| --- | --- | --- |
| `a_header_is_read_back_with_or_without_its_roster` | `storage::checkpoints::a_header_is_read_back_with_its_roster` | Every header has a roster. |

### server/storage/tests/run.rs

| removed | successors | note |
| --- | --- | --- |
| `a_run_goes_on_through_restarts_and_ends_with_a_restore_or_a_reboot` | `archive_outages::nodes_that_restart_together_go_on_while_every_store_is_down`, `old_disks::nodes_that_are_all_on_their_backups_refuse_and_fail_the_audit` | It tested the proof in shared memory that a disk was current. No start trusts its disk now. |

### tollgate/tests/cluster/archive.rs

| removed | successors | note |
| --- | --- | --- |
| `a_mismatch_raises_an_alarm_and_stops_the_trimming` | The same name, in `old_disks` |  |

### tollgate/tests/cluster/archive_mirrors.rs

| removed | successors | note |
| --- | --- | --- |
| `even_all_nodes_together_drop_nothing_into_old_copies_of_both_stores` | The same name, in `moved_archive` |  |
| `a_store_that_was_replaced_is_believed_without_waiting_for_the_regular_comparison` | `archive_mirrors::a_store_that_was_replaced_is_believed_once_it_has_been_compared` | **Weaker.** Folders of marks made the regular comparison slow, and nothing cheap does now. |
| `all_nodes_together_drop_nothing_into_complete_copies_of_both_stores` | The same name, in `moved_archive` | It was expected to fail. |

### tollgate/tests/cluster/commands.rs

| removed | successors | note |
| --- | --- | --- |
| `a_vouch_for_one_shard_lets_only_that_one_rejoin` | `node_life::a_node_that_restarts_while_its_partner_is_down_needs_no_operator` |  |

### tollgate/tests/cluster/damaged_log.rs

| removed | successors | note |
| --- | --- | --- |
| `a_node_that_is_told_that_its_disk_is_old_takes_no_vouch_until_it_has_caught_up` | `damaged_log::a_node_on_an_old_disk_counts_for_nothing_until_it_has_caught_up` |  |
| `an_operator_who_accepts_the_loss_can_vouch_for_an_old_disk` | `disasters::going_back::a_cluster_that_has_gone_back_without_its_marks_is_brought_back_with_what_was_archived`, `disasters::going_back::payments_that_a_deposed_leader_never_committed_do_not_outlive_their_archived_rivals` |  |

### tollgate/tests/cluster/damaged_replicas.rs

| removed | successors | note |
| --- | --- | --- |
| `a_dropped_replica_takes_no_vouch_until_it_has_caught_up` | `damaged_replicas::a_dropped_replica_counts_for_nothing_until_it_has_caught_up` |  |
| `a_vouch_that_fails_says_what_it_has_vouched_for` | `damaged_replicas::the_only_replica_of_a_shard_does_not_come_back_empty` | It tested only what `vouch` prints or accepts. This has its fault. |
| `a_vouch_for_all_says_that_a_node_which_it_leaves_out_may_have_taken_it` | `damaged_replicas::a_dropped_replica_counts_for_nothing_until_it_has_caught_up` | It tested only what `vouch` prints or accepts. This has its fault. |

### tollgate/tests/cluster/disasters/mishaps.rs

| removed | successors | note |
| --- | --- | --- |
| `a_restore_keeps_an_ack_that_only_the_disks_have` | The same name, in `disasters::disks` | It was expected to fail. |

### tollgate/tests/cluster/false_outages.rs

| removed | successors | note |
| --- | --- | --- |
| `a_node_that_starts_before_its_peer_does_not_take_the_archive_to_be_out` | `archive_outages::a_node_that_starts_before_its_peer_pays_and_archives` |  |
| `a_peer_that_objects_for_a_moment_and_falls_silent_does_not_put_the_archive_out` | `archive_outages::a_peer_that_objects_to_the_stores_for_a_moment_and_falls_silent_holds_up_no_payment` |  |
| `a_node_that_must_confirm_its_stores_again_does_not_take_the_archive_to_be_out` | `archive_outages::nodes_that_must_confirm_their_stores_again_and_again_pay_and_archive` |  |
| `payments_go_on_within_ten_seconds_when_each_node_gets_its_own_copy_of_the_stores` | The same name, in `archive_outages` |  |

### tollgate/tests/cluster/feed.rs

| removed | successors | note |
| --- | --- | --- |
| `a_restored_cluster_feeds_what_the_cut_keeps_and_refuses_a_cursor_beyond_it` | The same name, in `disasters::going_back` |  |

### tollgate/tests/cluster/giving_up.rs

| removed | successors | note |
| --- | --- | --- |
| `a_node_that_a_shard_needs_is_removed_only_with_the_shards_that_the_refusal_names` | `giving_up::a_node_that_a_shard_needs_is_not_removed_and_the_refusal_names_the_shards` | No flag accepts the loss now. |

### tollgate/tests/cluster/held_answers.rs

| removed | successors | note |
| --- | --- | --- |
| `a_shard_that_lacks_a_voter_in_an_outage_refuses_until_the_archive_is_back` | `archive_outages::a_shard_that_lacks_a_voter_goes_on_while_every_store_is_down` | It must now pay, where it had to refuse. |
| `no_restart_is_allowed_while_the_archive_is_down` | `archive_outages::zones_are_restarted_in_an_outage_only_as_long_as_payments_go_on` | A node may now restart in an outage. |

### tollgate/tests/cluster/missing_marks.rs

| removed | successors | note |
| --- | --- | --- |
| `a_restore_without_the_marks_waits_for_an_operator_and_then_replays_the_archive` | `missing_marks::a_cluster_that_goes_back_whole_refuses_if_the_archive_has_lost_the_marks`, `missing_marks::old_nodes_beside_empty_witnesses_refuse_if_the_archive_has_lost_the_marks`, `disasters::going_back::a_cluster_that_has_gone_back_without_its_marks_is_brought_back_with_what_was_archived` |  |
| `a_running_cluster_writes_its_lost_marks_again_and_waits_for_those_of_a_node_that_is_down` | `missing_marks::a_running_cluster_writes_its_lost_marks_again_although_a_node_and_a_witness_are_down` | It must now pay, where it had to wait. |
| `a_restore_beside_an_earlier_copy_of_the_marks_waits_for_an_operator_too` | `missing_marks::old_nodes_and_one_old_witness_refuse_beside_an_earlier_copy_of_the_marks`, `disasters::going_back::a_cluster_that_has_gone_back_without_its_marks_is_brought_back_with_what_was_archived` |  |
| `no_node_exits_when_a_lost_store_is_replaced_by_a_copy_of_the_other` | `missing_marks::no_process_exits_when_a_lost_store_is_replaced_by_a_copy_of_the_other` |  |

### tollgate/tests/cluster/node_life.rs

| removed | successors | note |
| --- | --- | --- |
| `without_a_directory_a_node_still_says_whom_it_waits_for` | `reports::status_says_what_each_node_waits_for_while_the_directory_is_stalled` | It now takes two dead nodes to stall the directory. |

### tollgate/tests/cluster/old_disks.rs

| removed | successors | note |
| --- | --- | --- |
| `a_cluster_that_is_restored_from_a_backup_refuses_and_fails_its_audit` | `old_disks::nodes_that_are_all_on_their_backups_refuse_and_fail_the_audit`, `old_disks::old_disks_on_every_node_and_witness_are_noticed_by_the_marks_in_one_store` |  |
| `a_restore_is_noticed_although_the_only_store_with_the_mark_is_down` | `old_disks::old_disks_are_noticed_although_a_witness_is_as_old_and_the_only_store_with_the_mark_is_down` |  |
| `a_cluster_that_has_rebooted_goes_on_once_a_lost_store_is_replaced` | `archive_outages::a_cluster_that_has_rebooted_goes_on_although_a_store_is_lost` | It no longer waits for the new store. |
| `a_cluster_that_restarts_without_a_reboot_does_not_wait_for_its_archive_to_rejoin` | `archive_outages::nodes_that_restart_together_go_on_while_every_store_is_down` | Its payment was expected to fail. |
| `a_cluster_that_is_restored_from_a_backup_can_be_brought_back` | `disasters::going_back::a_cluster_that_has_gone_back_without_its_marks_is_brought_back_with_what_was_archived`, `disasters::going_back::a_restore_keeps_payments_and_splits_through_crashes_and_archives_on` |  |

### tollgate/tests/cluster/old_views.rs

| removed | successors | note |
| --- | --- | --- |
| `a_node_that_missed_a_revocation_takes_no_vouch_from_that_admin_and_shows_it_no_payment` | `missed_revocations::a_node_that_missed_a_revocation_takes_no_command_from_that_admin_and_shows_it_no_payment` |  |
| `nodes_that_all_missed_a_revocation_learn_of_it_from_the_archive` | `revoked_tokens::nodes_that_know_nothing_of_a_revocation_serve_every_token_but_that_one` | It needs no archive. |
| `nodes_that_all_missed_a_revocation_take_no_payment_with_that_token` | `revoked_tokens::nodes_that_know_nothing_of_a_revocation_serve_every_token_but_that_one` | It was expected to fail. |
| `a_voter_on_an_old_disk_does_not_confirm_a_revoked_token` | The same name, in `missed_revocations` | Its check of metrics is [expected to fail](../fixed-bugs/revoked-admin-beside-old-disks.md). The last resorts must be refused. |
| `a_cluster_that_is_restored_without_its_archive_takes_no_vouch_from_a_revoked_admin` | `missed_revocations::nodes_that_all_go_back_while_the_archive_is_down_do_nothing_for_a_revoked_admin` | It was expected to fail. |
| `a_cluster_that_is_restored_without_its_archive_issues_no_token_for_a_revoked_admin` | `missed_revocations::nodes_that_all_go_back_while_the_archive_is_down_do_nothing_for_a_revoked_admin` |  |
| `a_replaced_store_does_not_stand_in_for_the_one_that_has_a_revocation` | `missed_revocations::nodes_that_all_go_back_while_the_archive_is_down_do_nothing_for_a_revoked_admin` | The archive keeps no revocations. |
| `an_admin_that_only_the_archive_knows_to_be_revoked_does_not_make_up_for_the_last_one` | `missed_revocations::a_revoked_admin_does_not_make_up_for_the_last_one` |  |
| `a_voter_that_stops_before_the_archive_has_a_revocation_does_not_count_as_having_saved_it` | `missed_revocations::a_revocation_that_is_cut_short_and_tried_again_outlasts_the_nodes_that_saved_it` |  |
| `a_revocation_that_is_tried_again_after_its_node_has_died_reaches_the_archive` | `missed_revocations::a_revocation_that_is_cut_short_and_tried_again_outlasts_the_nodes_that_saved_it` |  |
| `a_revocation_reaches_the_archive_though_nobody_tries_it_again` | `missed_revocations::a_revocation_that_is_cut_short_and_tried_again_outlasts_the_nodes_that_saved_it`, `missed_revocations::a_voter_on_an_old_disk_does_not_confirm_a_revoked_token` | The archive keeps no revocations. |
| `a_node_that_takes_a_lost_view_keeps_its_revocations` | `missed_revocations::a_view_with_a_higher_version_undoes_no_revocation` | The token must get nothing, but is called revoked only once a shard is back. |
| `a_node_with_a_lost_view_learns_of_revocations_from_a_peer_whose_view_it_does_not_take` | `missed_revocations::a_node_learns_of_a_revocation_from_a_peer_while_the_directory_is_down` |  |
| `a_voter_does_not_confirm_a_token_that_only_its_hashes_show_to_be_revoked` | `missed_revocations::a_voter_on_an_old_disk_does_not_confirm_a_revoked_token`, `missed_revocations::a_directory_that_goes_back_to_before_its_moves_changes_nothing_and_revives_no_token` |  |
| `a_confirmed_voter_disputes_a_token_that_was_lost_with_a_move_and_64_leaders` | `missed_revocations::a_directory_that_goes_back_to_before_its_moves_changes_nothing_and_revives_no_token`, `disasters::given_up::a_disk_of_the_old_cluster_brings_no_token_and_no_view_into_the_new_one` | The test wrote a provenance into a view by hand. These make the faults that it stood for. |
| `an_unconfirmed_peer_disputes_a_token_that_was_lost_with_64_leaders` | `missed_revocations::a_directory_that_goes_back_to_before_its_moves_changes_nothing_and_revives_no_token`, `disasters::given_up::a_disk_of_the_old_cluster_brings_no_token_and_no_view_into_the_new_one` | The same. |
| `a_node_takes_no_token_from_a_peer_whose_era_the_directory_has_lost` | `disasters::given_up::a_disk_of_the_old_cluster_brings_no_token_and_no_view_into_the_new_one` | The same. |
| `a_peer_that_has_missed_100_leaders_casts_no_doubt_on_a_newer_token` | `missed_revocations::a_node_that_missed_a_revocation_takes_no_command_from_that_admin_and_shows_it_no_payment` | It tested the bound on a provenance. This has a later token at a node that is behind. |
| `a_node_that_knows_of_a_lost_move_of_the_directory_still_learns_of_revocations` | `missed_revocations::a_directory_that_goes_back_to_before_its_moves_changes_nothing_and_revives_no_token` |  |
| `a_token_that_was_lost_with_a_move_of_the_directory_is_void_or_can_be_revoked` | `missed_revocations::a_directory_that_goes_back_to_before_its_moves_changes_nothing_and_revives_no_token` | The directory refuses to lose the move or the token. |
| `a_node_that_knows_of_a_lost_move_follows_the_directory_once_the_loss_is_accepted` | `disasters::given_up::a_disk_of_the_old_cluster_brings_no_token_and_no_view_into_the_new_one` |  |
| `a_token_that_was_lost_with_an_era_of_the_directory_is_refused` | `disasters::given_up::a_disk_of_the_old_cluster_brings_no_token_and_no_view_into_the_new_one` |  |
| `a_shard_can_be_vouched_for_and_read_after_the_directory_is_lost` | `missed_revocations::a_shard_restarts_pays_and_can_be_read_after_the_directory_is_lost` |  |
| `a_node_with_a_view_of_another_history_finds_a_directory_whose_members_it_does_not_know` | `old_views::a_node_finds_a_directory_whose_leader_joined_while_it_was_down`, `missed_revocations::a_directory_that_goes_back_to_before_its_moves_changes_nothing_and_revives_no_token` |  |
| `a_node_finds_a_restored_directory_whose_members_its_given_up_view_has_retired` | `missed_revocations::a_directory_that_goes_back_to_before_its_moves_changes_nothing_and_revives_no_token`, `disasters::given_up::a_disk_of_the_old_cluster_brings_no_token_and_no_view_into_the_new_one` |  |

### tollgate/tests/cluster/released.rs

| removed | successors | note |
| --- | --- | --- |
| `what_657d967a_has_stored_opens_whole` | `released::what_657d967a_has_stored_comes_whole_through_the_upgrade` |  |

### tollgate/tests/cluster/reports.rs

| removed | successors | note |
| --- | --- | --- |
| `an_audit_fails_while_shards_are_stalled` | `old_disks::nodes_that_are_all_on_their_backups_refuse_and_fail_the_audit` | Two nodes of three no longer stall, so old disks do it. |

### tollgate/tests/cluster/restore.rs

| removed | successors | note |
| --- | --- | --- |
| `a_restored_cluster_replays_payments_and_splits_through_crashes_and_archives_on` | `disasters::going_back::a_restore_keeps_payments_and_splits_through_crashes_and_archives_on` |  |
| `an_archived_payment_outlives_a_parent_that_was_not_archived` | `disasters::losses::a_cover_keeps_the_orphan_and_bars_its_parent`, `disasters::going_back::a_restored_cluster_feeds_what_the_cut_keeps_and_refuses_a_cursor_beyond_it` | Without `--cover` the orphan is dropped and reported. |
| `a_restore_creates_no_money` | `disasters::losses::an_orphan_is_dropped_and_may_be_sent_again_with_its_parent` | It was expected to fail. |
| `a_shard_that_goes_back_alone_waits_for_payments_that_other_shards_have_yet_to_archive` | `disasters::going_back::a_shard_that_goes_back_alone_frees_no_coin_of_a_payment_in_another_shards_spool` |  |
| `a_shard_that_replays_its_split_does_not_disturb_the_new_shard_that_has_moved_away` | `disasters::before_moves::a_node_that_goes_back_to_before_a_split_does_not_disturb_the_new_shard_that_has_moved_away` |  |
| `a_shard_that_replays_its_split_behind_a_cut_makes_no_second_new_shard` | `disasters::before_moves::nodes_that_go_back_behind_a_cut_make_no_second_new_shard_and_the_first_goes_on_when_it_heals` |  |
| `a_new_shard_that_has_moved_away_goes_on_undisturbed_when_the_cut_heals` | `disasters::before_moves::nodes_that_go_back_behind_a_cut_make_no_second_new_shard_and_the_first_goes_on_when_it_heals` |  |
| `after_a_whole_restore_a_new_shard_that_had_moved_away_waits_for_a_vouch_by_name` | `disasters::before_moves::a_restore_keeps_a_new_shard_that_had_moved_to_a_lost_node` |  |
| `a_restored_shard_refuses_a_spent_coin_although_the_marks_are_lost_too` | `missing_marks::a_cluster_that_goes_back_whole_refuses_if_the_archive_has_lost_the_marks` |  |

### tollgate/tests/cluster/restore_cases.rs

| removed | successors | note |
| --- | --- | --- |
| `claims_that_are_open_in_a_backup_end_as_they_had_ended_since` | The same name, in `disasters::going_back` |  |
| `a_backup_from_before_every_shard_moved_to_new_nodes_is_restored_and_they_join_again` | `disasters::before_moves::founders_on_backups_from_before_every_shard_moved_refuse_and_a_restore_keeps_what_came_later` |  |
| `a_shard_whose_clock_is_behind_still_waits_for_a_payment_in_another_shards_spool` | `disasters::going_back::a_shard_that_goes_back_with_its_clock_behind_frees_no_such_coin` |  |
| `a_replay_after_a_long_stop_does_not_wait_for_other_shards_to_catch_up_with_the_clock` | `disasters::going_back::a_shard_that_goes_back_a_day_later_frees_no_such_coin` |  |
| `a_payment_that_its_home_alone_has_lost_destroys_no_money` | `disasters::given_up::payments_that_their_home_alone_has_lost_destroy_no_money_and_may_be_sent_again` | It was expected to fail. |
| `a_payment_that_its_home_has_lost_with_its_parent_destroys_no_money` | `disasters::given_up::payments_that_their_home_alone_has_lost_destroy_no_money_and_may_be_sent_again` | It was expected to fail. |
| `a_payment_that_its_home_has_lost_is_acked_again_only_if_its_home_accepts_it_again` | `disasters::given_up::payments_that_their_home_alone_has_lost_destroy_no_money_and_may_be_sent_again` |  |
| `a_node_that_outlives_an_accepted_loss_does_not_reject_a_new_spend_of_the_lost_payments_coin` | `disasters::given_up::payments_that_their_home_alone_has_lost_destroy_no_money_and_may_be_sent_again` | No node outlives a restore. |
| `a_payment_that_one_restore_has_given_up_does_not_come_back_with_a_newer_disk` | The same name, in `disasters::given_up` |  |
| `a_payment_that_was_given_up_does_not_come_back_although_the_marks_are_lost` | The same name, in `disasters::given_up` |  |
| `a_payment_that_was_given_up_does_not_come_back_although_the_archive_has_no_trace_of_the_first_restore` | `disasters::given_up::a_payment_that_was_given_up_does_not_come_back_although_the_marks_are_lost`, `disasters::mishaps::a_store_that_a_restore_has_left_out_founds_no_second_cluster` | A restore always leaves its epoch in the archive. |
| `a_payment_that_was_given_up_without_a_trace_does_not_come_back_while_its_coin_is_free` | `disasters::given_up::a_payment_that_was_given_up_does_not_come_back_while_its_coin_is_free` |  |
| `a_payment_that_was_given_up_without_a_trace_does_not_come_back_although_the_directory_goes_back_too` | `disasters::given_up::a_payment_that_was_given_up_does_not_come_back_although_the_marks_are_lost` | It was expected to fail. The old directory comes back in each of these. |

### tollgate/tests/cluster/restore_tails.rs

| removed | successors | note |
| --- | --- | --- |
| `payments_that_a_deposed_leader_never_committed_do_not_outlive_their_archived_rivals` | The same name, in `disasters::going_back` |  |
| `a_replica_that_has_stopped_for_a_fork_gives_the_feed_none_of_its_payments` | `old_disks::two_old_disks_wait_for_the_third_and_its_feed_then_gives_every_ack` | The shard now waits for the holder, so there is no fork. |

### tollgate/tests/cluster/revoked_tokens.rs

| removed | successors | note |
| --- | --- | --- |
| `nodes_that_know_nothing_of_a_revocation_take_no_payment_with_that_token` | `revoked_tokens::nodes_that_know_nothing_of_a_revocation_serve_every_token_but_that_one` | See [the lease](lease-from-any-shard.md). |
| `a_node_that_is_cut_off_shows_the_token_no_payment_once_revoke_has_returned` | `revoked_tokens::a_node_that_is_cut_off_tells_the_token_nothing_once_revoke_has_returned` | The same. |

### tollgate/tests/cluster/twins.rs

| removed | successors | note |
| --- | --- | --- |
| `a_vouch_needs_no_directory_and_ends_with_the_process` | `node_life::a_node_that_restarts_while_its_partner_is_down_needs_no_operator` |  |
| `a_vouch_here_takes_no_nodes_from_the_environment` | None | It tested only what `vouch` prints or accepts. |
| `status_says_what_each_node_waits_for_while_the_directory_is_stalled` | The same name, in `reports` |  |
