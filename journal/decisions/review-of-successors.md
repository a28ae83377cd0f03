# An independent review of the fault tests that were removed or changed

Subject: Testing

- **Decision:** The successors stand, with the strictness that was restored below. Some are weaker, and are listed as such.
- **Status:** The first sections cover 064f1c65 to 6d530b7a. The later ones cover the changes since, and `crates/server/storage`.
- **Key figure:** Of 528 names of tests that are gone, 25 were the storage's and 9 were in neither table. Every named successor exists.
- **What lost:** Taking [the simulator's table](successors-in-the-simulator.md) and [that of real processes](successors-on-real-processes.md) on trust.

## Method

A script listed the tests of both commits, and looked up each removed name and each successor. The reviewer wrote none of the changes. It read both tables, the flagged commits, most of the diffs of the
simulator's attacks and checks and of the chaos checker, and a dozen files of the cluster tests. Of the simulator's new scripts it read Fates, `former_members` and `contradicted`.
The other rows were judged by their names and notes, and not by comparing old and new code line by line.

## Strictness that was lost, and is restored

| test | what was wrong | now |
| --- | --- | --- |
| The chaos checker, on a destroyed cluster | In the whole record, any `spent` and any unspent output of a sent payment passed. | `spent` needs a spender in doubt, a parent that was never acked, or an answer of the last 6 s, whose cause may be unrecorded. A rejected or expired parent has no outputs. Payments may still stay in doubt, since nobody is left to ask. |
| `a_revoked_admin_does_not_make_up_for_the_last_one` (92f4866b) | A dead node passed for a refusal. | It demands `directory_unavailable` or `no_majority`. |
| `a_voter_on_an_old_disk_does_not_confirm_a_revoked_token` | Its check of `witness abandon` was expected to fail. | [Fixed](../fixed-bugs/revoked-admin-beside-old-disks.md#the-last-resorts). Every test of a powerless token now tries both last resorts. |
| Two tests of `moved_archive` (6d530b7a) | They stopped restarting the witnesses, since a shard then waits for a true store. | `nor_do_they_after_the_witnesses_have_restarted_too` makes that fault. It allows the wait, and no loss. |
| `slow_machines` | Four rows of slow rounds had become rows of slow uploads, for which no answer waits. | They run with slow marks, as below. |

Those four rows passed at 064f1c65. These are the longest times in their three seeds now, against a limit of 10 s. A run ends at 30 s.

| a mark takes | claim | contest | now |
| --- | --- | --- | --- |
| 400 ms | 6.0 s | 9.4 s | Both are tested, and pass. |
| 450 ms, and a node's sync 100 ms | 8.1 s | **15.7 s**, and over 10 s in each seed | The contest is expected to fail. |
| 700 ms | 9.8 s | **30 s** | The claim is tested. The contest is expected to fail from 480 ms. |
| 2.5 s | **30 s** | **30 s** | The claim is expected to fail. |

The old design took a shortcut past slow rounds, and nothing passes slow witnesses. The known bugs named only slow disks of nodes, and now name this too.

## Weaker, and not restored

- **Slow marks,** as above. That is the system, and no longer the tests.
- **A witness's lost disk beside a restarted one needs an operator** (65fae267). `witness-faults` and the storms used to recover by themselves. The change is right, since the old rule could spend a coin twice, and the fault model says so.
  The simulated operator acts only after the storm, on an alarm that is true of the witnesses themselves. The added power cut without a lost disk must still need nobody.
- **The tests of old and empty witnesses, and of tied marks,** demanded recovery and were expected to fail. They now demand a refusal, and recovery after `witness abandon`. That is as strict for answers, and weaker for progress.
- **Fates does not demand recovery from a tie,** in 82 of 4,000 cases. One script does.
- **`rivals` and `rivals-amid-handovers` pass only with marks that take no time.** Starved voters may serve late. Both have tests that are expected to fail.
- **Seven planted bugs are no longer caught,** so no test guards their rules, such as `reuse-read` and `keep-twins-vote`. Each has since got a script, in `witnessed/second_guards.rs`.
- **A copy that is contradicted beyond the fault model can be overwritten,** where lineages kept it.
- **A revoked token gets metrics from voters on old disks,** which is expected to fail.
- **`meet_another_view` with a forged newer view** (25dada07) no longer demands the word `credential_revoked` before a shard is back. It tries more calls than it did, on both nodes.
- **The last admin:** the old test also counted admins in a directory that had forgotten a revocation and went on. No directory does that now.
- **`a_store_that_was_replaced_is_believed_once_it_has_been_compared`** cannot tell a prompt comparison from the regular one.
- **The allowance of `half-known-trio`** has grown by one exchange with the archive.
- **Three replays of single seeds** have no successor.

## As strict

- **The excuse for seed 264** (795eb02b). It needs a marked entry that no voter can seal, that nobody applied, and that injected faults took from a majority. It excuses a wait and no answer, and at most one storm in six may be excused, as before with witnesses.
- **The excuse for a new shard** (bbb9e98f) holds only while no replica has it and its source is excused.
- **Stricter:** `zone-loss`, `store-and-node`, `damaged_log`, `revoked_tokens` and `lost-hellos`. With witnesses, the storms and the attacks run on twice the seeds.
- **`a_mismatch_raises_an_alarm_and_stops_the_trimming`** (6d530b7a) hides the stream in another way, and asserts the same.

## The tests that neither table named

| removed | successor |
| --- | --- |
| `another_wire_version_is_told_so` | `another_format_is_told_so` |
| `writes_that_vanish_after_a_power_cut_are_put_back_or_missed` | `writes_that_vanish_after_a_power_cut_are_missed` |
| `only_a_store_that_takes_probes_is_waited_for_and_not_for_ever`, `an_objection_that_lasts_ends_the_wait_until_it_is_withdrawn`, `objections_that_are_not_repeated_do_not_end_the_wait`, `peers_that_object_in_turn_do_not_prolong_the_wait_beyond_the_limit_on_claims` | Mechanism only: no round waits for a store. `a_peer_that_objects_to_the_stores_for_a_moment_and_falls_silent_holds_up_no_payment` has the fault. |
| `a_replay_ends_although_every_read_of_the_streams_meets_an_error` | Mechanism only: no shard replays. |
| `voters_do_not_outrun_the_first_read_of_the_archive` | Mechanism only: the archive keeps no revocations. |
| `a_voter_that_disputes_the_tokens_ends_its_confirmation_before_the_lease_does` | `a_view_with_a_higher_version_undoes_no_revocation` |

## Two later changes

Another reader, who wrote neither, checked these.

- `a_first_start_refuses_...` (6fce4192) took one missing store for a reason to exit, which the outside checker had found to break P13. It now has both stores missing, and gains a mirror of another ledger. The dropped case has its own test, which demands an alarm.
- `even_all_nodes_together_drop_nothing_into_old_copies_of_both_stores` (31420cfe) failed in 6 of 19 runs, when a shard had sealed IDs into the copies. It now takes the runbook's new step of moving those back. Its assertions are the same, and no segment is moved.

## From 8dd51726 on

A third reader, who wrote none of them, read every line that was removed or changed in `crates/testing` and in the crates' folders of tests. No limit was raised, and no seed was dropped.

| change | verdict |
| --- | --- |
| `one_token_cannot_fill_the_ledger_with_small_coins` is no longer expected to fail | **It had become weaker, and is restored.** It would have passed if the token never came near the limit. It now demands that the token is told `ledger_full`. |
| `TestCluster::admin` signs with `ca.key` when asked to | **Weaker, as the system is.** If the directory's voters restart while no shard answers, a token alone gets no metrics or status. Revoked tokens are still tried without the key, and `viewers` covers an outage without restarts. |
| `a_right_clock_that_falls_silent_...` became `a_right_zone_...` | **Weaker, as the rule is.** It takes two right clocks of six to hold back the others, where it took one of three. The known bugs say so. |
| Two tests of clocks that were expected to fail are gone from `shard/time.rs` | Stricter. The simulator plays both faults on three nodes, and they must pass. It sets the witnesses' clocks right, and they had none before. |
| `clock-jump` has a lifetime of 14 s, and not 30 | As strict: the payment must still expire early and stay so. The allowed lead fell from over 80 s to 13. |
| Four tests of slow machines, one of elections and one of a revoked token are no longer expected to fail | Stricter, with the same faults, seeds and limits. |
| `narrow_links` judges claims at the end, and seeks its open bug in 200 seeds and not 50 | As strict. |
| `rolling-upgrade` | Stricter. It also raises the format, and demands that the earlier build refuses to run. |
| The undecodable entry, the handshakes, the fuzz target of payments, and the simulator's events and requests | As strict. They follow new layouts and types. |
| The planted bug `early-answer` is sought with the attack `scrambled`, and not with random seeds | It must still be caught. But that search had stopped at seed 1332, which fails without the bug too. See below. |

In seed 1332, damage destroys all three replicas of a shard before any witness has a mark of it. The shard waits, as the fault model says, but the excuse for a lost entry needed a mark.
A group without marks is now excused if faults have struck every voter's disk and no replica has any state. The reviewer wrote this change, so it has had no second reader.

A second reader checked the excuse of b1f7aed4. It needs no mark to exist, faults on every voter's disk, and no replica with any state. It excuses only a wait, so it stands.

## Two set-ups that raced

Each test failed once in a full run, and keeps its fault and assertions. The causes are inferred. Each then passed 16 times.

- `without_witnesses_a_disk_gives_what_it_knows_to_be_committed` relied on 16 random mints to write again to each of six shards. It now mints on each.
- `one_endpoint_tells_a_viewer_all_that_is_down_without_the_directory` killed processes within about a second of their start. It now waits until every node knows the token and has held a lease.

## A fourth reading

This reader wrote none of the changes. A script found that 526 of the 1,419 tests of 657d967a were gone at 821c5b59, that the journal names all but seven, and that every successor in the tables still exists.

| unnamed | successor |
| --- | --- |
| `a_shard_that_is_hours_behind_accepts_payments_with_a_voter_silent_and_a_clock_as_slow` | `a_shard_that_is_days_behind_accepts_payments_with_a_voter_down_and_a_clock_as_slow` |
| `a_shard_with_only_its_three_clocks_catches_up_past_one_that_stood_still` | `a_shard_catches_up_past_one_clock_that_stood_still_in_an_outage` |
| `a_write_for_which_the_file_must_grow_is_provably_unfinished_at_each_step` | `writes_that_are_torn_one_after_another_cost_nothing`, `power_cuts_at_any_calls_lose_no_acknowledged_write_and_never_pass_for_damage` |
| `a_group_that_falls_silent_pins_only_so_much` | `groups_that_fall_silent_pin_only_so_much` |
| `most_small_records_overwrite_zeros_and_large_ones_cost_none`, `the_place_that_is_prefetched_is_the_one_that_a_key_gets_if_it_is_free`, `every_node_gets_three_or_four_links` | None is needed, since they made no fault. |

Nobody had reviewed [the storage's successors](stamped-log.md#what-now-needs-a-partner). Seven of its removed tests were compared with theirs line by line, and the others by their names and notes.
They are **as strict about silent loss, and weaker about repair,** as the log itself is. A log that was cut short used to give back every entry. It now only has to notice, and the replica needs a partner.

| later change | verdict |
| --- | --- |
| The two set-ups above (d246ae5c) | The salvage's is as strict. The viewer's keeps its fault and assertions, but no longer meets a node that has never held a lease. That case was in it only by chance. |
| An import whose key was replaced (80bb0437) | The product changed, and the test did not. The import stops on an error, so it cannot mint more. |
| The rotten page (67439ee3) | As strict. It counts the added payments exactly. |
| The fork of one store (13fbf2b5) | Stricter. It now demands a repair in each direction. |
| The lone start (5be1b262) | As strict. A script takes the place of a seed, and first shows that nobody exits before the learner is heard. |
| A parent from a shard that is ahead (ab2ff7cd) | Its lead fell from 500 s to 200, since 500 was the bug. A new test pins the bound. **Weaker for progress:** such a child now waits. |
| The simulator's checks of horizons (070e7ffd) | **Weaker, as the rule is.** Other shards' claims and times bound only the directory's target. It still demands that nothing is accepted below its home's horizon, and the checks of answers are the same. |
| Three tests that were expected to fail, of horizons, leads and a snapshot | Stricter, with the same faults and limits. |
