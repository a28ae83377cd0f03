//! An accepted loss, after which some log ends in entries that the lost history never had.

use std::collections::BTreeSet;

use tollgate_known_bug::known_bug;
use tollgate_multiraft::{Hold, MarkRefusal};
use tollgate_sim::DiskImage;
use tollgate_topology::{ChangeKind, Marks, Slowness, era};

use crate::cluster::*;
use crate::words::prefix;

/// `a` is cut off while it leads. Returns the disk that `b` had then.
fn cut_off_the_leader() -> (Cluster, DiskImage) {
    let mut cluster = Cluster::form(&["a", "b", "c", "d"]);
    cluster.commit(SHARD, "apple");
    cluster.run(3.0);
    let disk = cluster.image("b");
    cluster.link_only(&[("b", "c")]);
    (cluster, disk)
}

/// `c` is lost, and `b` goes back to this disk.
fn accept_loss(cluster: &mut Cluster, disk: DiskImage) {
    cluster.processes.remove("c");
    cluster.start("b", disk);
    cluster.links = None;
    ["a", "b"].into_iter().for_each(|name| _ = cluster.at(name).take(Input::AcceptLoss));
    cluster.assert_serves("cherry");
}

fn go_on_and_lose_it(cluster: &mut Cluster, disk: DiskImage) {
    cluster.run(5.0);
    cluster.commit(SHARD, "berry");
    accept_loss(cluster, disk);
}

/// The register outlives the marks, so the loss has a new number if the node has had marks since the last.
fn lose_marks(cluster: &mut Cluster, name: Name) {
    let has_marks = cluster.archive.get(&node(name)).is_none_or(|it| it.missing.is_empty());
    let floor = cluster.floors.entry(node(name)).or_default();
    *floor += u64::from(has_marks);
    let mut marks = Marks::default();
    marks.missing.insert(node(name), *floor);
    cluster.archive.insert(node(name), marks);
}

fn is_contested(cluster: &Cluster) -> bool {
    let leader = cluster.leader(SHARD).unwrap();
    cluster.processes[leader].host.machine(SHARD).unwrap().is_old_tail_contested
}

fn lone_words(cluster: &Cluster) -> &[String] {
    let leader = cluster.leader(SHARD).unwrap();
    &cluster.processes[leader].host.machine(SHARD).unwrap().lone
}

#[test]
fn the_tail_of_a_deposed_leader_is_contested() {
    let (mut cluster, disk) = cut_off_the_leader();
    cluster.at("a").take(Input::Write(SHARD, "stale".into()));
    go_on_and_lose_it(&mut cluster, disk);
    assert!(cluster.holds("b", SHARD, "stale") && is_contested(&cluster));
}

#[test]
fn a_tail_is_uncontested_if_only_its_own_leader_has_gone_on() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.commit(SHARD, "apple");
    let disks = ["a", "b"].map(|name| cluster.image(name));
    cluster.commit(SHARD, "berry");
    cluster.run(3.0);
    let [of_a, of_b] = disks;
    cluster.start("a", of_a);
    accept_loss(&mut cluster, of_b);
    assert!(cluster.holds("a", SHARD, "apple") && !is_contested(&cluster));
}

/// The runbook says that this loses nothing.
#[test]
fn the_newest_disks_keep_their_tail_if_only_the_marks_are_lost() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.commit(SHARD, "apple");
    for name in ["a", "b", "c"] {
        lose_marks(&mut cluster, name);
        cluster.restart(name);
        cluster.at(name).take(Input::AcceptLoss);
    }
    cluster.assert_serves("cherry");
    assert_eq!(era(cluster.status("a").applied_term), 1, "the script needs an accepted loss");
    assert!(!is_contested(&cluster), "the last acked payments would be undone");
    assert!(lone_words(&cluster).is_empty());
}

fn reboot_without_marks() -> Cluster {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.commit(SHARD, "apple");
    for name in ["a", "b", "c"] {
        lose_marks(&mut cluster, name);
        cluster.restart(name);
    }
    cluster.run(3.0);
    cluster
}

/// `c` rejoins with no need of its vouch. The marks stay missing, as they do until every other shard of these nodes is back too.
fn lead_after_the_partners_have_accepted_the_loss(is_vouched_in_time: bool) -> u64 {
    let mut cluster = reboot_without_marks();
    cluster.at("c").host.set_routes_stale(true);
    let vouched = if is_vouched_in_time { &["a", "b", "c"][..] } else { &["a", "b"] };
    vouched.iter().for_each(|name| _ = cluster.at(name).take(Input::AcceptLoss));
    cluster.run_until("the era", |it| era(it.status("a").applied_term) == 1);
    let leader = cluster.status("a").route.unwrap().leader;
    assert_eq!(leader, Some(node("c")), "the script needs the last to rejoin to win");
    cluster.at("c").host.set_routes_stale(false);
    cluster.at("c").take(Input::AcceptLoss);
    cluster.assert_serves("cherry");
    era(cluster.status("c").applied_term)
}

/// A second era, before the replay of the first has judged the tail, undoes the last acked payments.
#[test]
fn one_vouch_begins_one_era_although_a_voter_hears_the_directory_late() {
    assert_eq!(lead_after_the_partners_have_accepted_the_loss(true), 1, "the loss is accepted twice");
}

#[test]
fn one_vouch_begins_one_era_although_it_reaches_a_voter_late() {
    assert_eq!(lead_after_the_partners_have_accepted_the_loss(false), 1, "the loss is accepted twice");
}

/// `a` has the longest log, and does not reboot when the marks are lost. `b` and `c` do, and wait for a vouch.
fn lose_marks_beside_a_machine_that_stays_up(does_its_process_restart: bool) -> Cluster {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.commit(SHARD, "apple");
    cluster.link_only(&[]);
    cluster.at("a").take(Input::Write(SHARD, "stale".into()));
    cluster.run(0.1);
    ["a", "b", "c"].into_iter().for_each(|name| lose_marks(&mut cluster, name));
    if does_its_process_restart {
        cluster.restart_process("a");
    }
    ["b", "c"].into_iter().for_each(|name| cluster.restart(name));
    cluster.links = None;
    cluster.run(5.0);
    cluster
}

/// Returns the era in which the shard then serves.
fn accept_loss_everywhere(cluster: &mut Cluster) -> u64 {
    ["a", "b", "c"].into_iter().for_each(|name| _ = cluster.at(name).take(Input::AcceptLoss));
    cluster.assert_serves("cherry");
    era(cluster.status("a").applied_term)
}

/// `a` rejoins without the marks, and before anybody has accepted their loss.
#[test]
fn one_vouch_begins_one_era_although_a_voter_has_rejoined_before_it() {
    let mut cluster = lose_marks_beside_a_machine_that_stays_up(true);
    assert_eq!(accept_loss_everywhere(&mut cluster), 1, "the loss is accepted twice");
    assert!(!is_contested(&cluster), "the last acked payments would be undone");
    assert_eq!(lone_words(&cluster), ["stale"]);
}

#[test]
fn one_vouch_begins_one_era_although_a_voter_has_never_restarted() {
    let era = accept_loss_everywhere(&mut lose_marks_beside_a_machine_that_stays_up(false));
    known_bug("replay-undoes-acked-payments", "the loss is accepted twice", || {
        assert!(era == 1, "the loss is accepted twice")
    });
}

/// `c` is gone, and the marks are lost. Returns the first leader of the era, whose replay has just begun, and its follower.
fn begin_a_replay() -> (Cluster, Name, Name) {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.commit(SHARD, "apple");
    cluster.processes.remove("c");
    ["a", "b", "c"].into_iter().for_each(|name| lose_marks(&mut cluster, name));
    ["a", "b"].into_iter().for_each(|name| _ = cluster.at(name).take(Input::AcceptLoss));
    cluster.assert_serves("cherry");
    assert_eq!(era(cluster.status("a").applied_term), 1, "the script needs an accepted loss");
    set_replaying(&mut cluster, true);
    let leader = cluster.leader(SHARD).unwrap();
    (cluster, leader, if leader == "a" { "b" } else { "a" })
}

fn set_replaying(cluster: &mut Cluster, is_replaying: bool) {
    for name in ["a", "b"] {
        cluster.at(name).host.machine_mut(SHARD).unwrap().doubts_old_tail = is_replaying;
    }
}

/// A successor would undo the last acked payments.
#[test]
fn the_first_leader_of_an_era_is_not_ordered_away_until_its_replay_has_judged_the_tail() {
    let (mut cluster, leader, follower) = begin_a_replay();
    cluster.order(SHARD, ChangeKind::Lead(node(follower)));
    assert!(cluster.leader(SHARD) == Some(leader) && !is_contested(&cluster));

    set_replaying(&mut cluster, false);
    cluster.order(SHARD, ChangeKind::Lead(node(follower)));
    assert_eq!(cluster.leader(SHARD), Some(follower));
}

#[test]
fn the_first_leader_of_an_era_stays_although_it_is_slow_until_its_replay_has_judged_the_tail() {
    let (mut cluster, leader, follower) = begin_a_replay();
    cluster.at(leader).slowness = Slowness(100_000);
    cluster.run(5.0);
    assert!(cluster.leader(SHARD) == Some(leader) && !is_contested(&cluster));

    set_replaying(&mut cluster, false);
    cluster.run(5.0);
    assert_eq!(cluster.leader(SHARD), Some(follower));
}

/// That is how a node states that it alone cannot use a store, so its replay would never end.
#[test]
fn the_first_leader_of_an_era_hands_over_during_its_replay_if_it_is_unfit_to_lead() {
    let (mut cluster, leader, follower) = begin_a_replay();
    cluster.at(leader).slowness = Slowness::WORST;
    cluster.run(5.0);
    assert_eq!(cluster.leader(SHARD), Some(follower));
}

/// The leader's disk hangs, and it does not count as unfit. It must not keep the shard waiting for that disk.
#[test]
fn the_first_leader_of_an_era_steps_down_during_its_replay_if_its_disk_hangs() {
    let (mut cluster, leader, _) = begin_a_replay();
    cluster.at(leader).slowness = Slowness(100_000);
    cluster.at(leader).take(Input::HangDisk);
    cluster.at(leader).take(Input::Write(SHARD, "date".into()));
    cluster.run(5.0);
    assert_ne!(cluster.leader(SHARD), Some(leader));
}

#[test]
fn a_voter_that_has_rejoined_before_the_loss_is_accepted_still_needs_its_own_vouch() {
    let mut cluster = lose_marks_beside_a_machine_that_stays_up(true);
    ["b", "c"].into_iter().for_each(|name| _ = cluster.at(name).take(Input::AcceptLoss));
    cluster.run(10.0);
    assert!(matches!(cluster.status("a").hold, Some(Hold::MarksMissing(_))));
    assert_eq!(accept_loss_everywhere(&mut cluster), 1, "the loss is accepted twice");
}

/// The marks may have named a later leader in between.
#[test]
fn a_voter_shares_only_the_loss_that_it_saw_when_it_rejoined() {
    let mut cluster = lose_marks_beside_a_machine_that_stays_up(true);
    replace_marks(&mut cluster);
    ["a", "b", "c"].into_iter().for_each(|name| lose_marks(&mut cluster, name));
    assert_eq!(accept_loss_everywhere(&mut cluster), 2, "the tail is trusted");
}

/// `a` rejoins while its partners still know better, or before any marks are lost. So it does not find its entry to be lone.
#[test]
fn a_deposed_leader_that_rejoined_too_early_to_judge_its_tail_does_not_keep_it() {
    for sees_the_loss in [false, true] {
        let mut cluster = Cluster::form(&["a", "b", "c"]);
        cluster.commit(SHARD, "apple");
        let disks = ["b", "c"].map(|name| (name, cluster.image(name)));
        cluster.link_only(&[("b", "c")]);
        cluster.at("a").take(Input::Write(SHARD, "stale".into()));
        cluster.run(5.0);
        cluster.commit(SHARD, "berry");
        if sees_the_loss {
            ["b", "c"].into_iter().for_each(|name| lose_marks(&mut cluster, name));
        }
        // `b` and `c` stay out of touch with each other, so there is no leader to replace the entry.
        cluster.link_only(&[("a", "b"), ("a", "c")]);
        ["b", "c"].into_iter().for_each(|name| cluster.restart(name));
        cluster.restart_process("a");
        cluster.run(5.0);
        assert_eq!(cluster.status("a").refusal, None, "the script needs a to rejoin");
        cluster.link_only(&[]);
        for (name, disk) in disks {
            lose_marks(&mut cluster, name);
            cluster.start(name, disk);
        }
        cluster.in_flight.clear();
        cluster.links = None;
        cluster.run(10.0);
        let is_begun_again = accept_loss_everywhere(&mut cluster) > 1;
        assert!(cluster.holds("b", SHARD, "stale"), "the script needs the deposed leader to win");
        let is_undone = is_begun_again || is_contested(&cluster) || lone_words(&cluster) == ["stale"];
        assert!(is_undone, "the stale entry is kept");
    }
}

/// Accepts the loss everywhere, and checks that the replay would undo the entry which `berry` had replaced.
fn assert_undoes_the_stale_entry(mut cluster: Cluster) {
    cluster.processes.values_mut().for_each(|it| _ = it.take(Input::AcceptLoss));
    cluster.assert_serves("cherry");
    assert!(cluster.holds("b", SHARD, "stale"), "the script needs the deposed leader to win");
    let is_begun_again = era(cluster.status("a").applied_term) > 1;
    let is_lone = lone_words(&cluster).iter().any(|it| it == "stale");
    assert!(is_begun_again || is_contested(&cluster) || is_lone, "the stale entry is kept");
}

/// `a` sees that the marks of `c` are missing. But `b` answers with a later term, and only then goes back to its earlier disk.
#[test]
fn a_deposed_leader_that_rejoined_beside_a_longer_log_does_not_keep_its_tail() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.commit(SHARD, "apple");
    let (disk, marks) = (cluster.image("b"), cluster.archive[&node("b")].clone());
    cluster.link_only(&[("b", "c")]);
    cluster.at("a").take(Input::Write(SHARD, "stale".into()));
    cluster.run(5.0);
    cluster.commit(SHARD, "berry");
    assert_eq!(cluster.leader(SHARD), Some("c"), "the script needs c to have marked the entry");
    cluster.processes.remove("c");
    lose_marks(&mut cluster, "c");
    // `b` has had no time to record its own marks.
    cluster.archive.insert(node("b"), marks);
    cluster.is_archive_down = true;
    cluster.restart("b");
    cluster.restart_process("a");
    cluster.links = None;
    cluster.at("a").take(Input::Vouch);
    cluster.run(5.0);
    assert_eq!(cluster.status("a").refusal, None, "the script needs a to rejoin");
    cluster.start("b", disk);
    cluster.is_archive_down = false;
    cluster.run(5.0);
    assert_undoes_the_stale_entry(cluster);
}

/// Of five voters, two may have an entry that the other three have replaced. It is then not lone.
#[test]
fn a_deposed_leader_that_rejoined_before_the_vouch_does_not_keep_what_only_a_minority_has() {
    let mut cluster = Cluster::form_with(5, &["a", "b", "c", "d", "e"]);
    cluster.commit(SHARD, "apple");
    let disks = ["c", "d", "e"].map(|name| (name, cluster.image(name)));
    cluster.link_only(&[("a", "b"), ("c", "d"), ("c", "e"), ("d", "e")]);
    cluster.at("a").take(Input::Write(SHARD, "stale".into()));
    cluster.run(0.1);
    cluster.link_only(&[("c", "d"), ("c", "e"), ("d", "e")]);
    cluster.at("a").take(Input::Write(SHARD, "lone".into()));
    cluster.run(5.0);
    cluster.commit(SHARD, "berry");
    assert!(cluster.is_released(SHARD, "berry"), "the script needs an ack");
    for (name, disk) in disks {
        lose_marks(&mut cluster, name);
        cluster.start(name, disk);
    }
    cluster.restart("b");
    cluster.restart_process("a");
    cluster.in_flight.clear();
    cluster.links = None;
    cluster.run(5.0);
    assert_undoes_the_stale_entry(cluster);
}

/// `c` rejoins last, has no vouch, and ends as a follower. The others' vouches have run out, and the marks are still missing.
fn accept_a_first_loss() -> Cluster {
    let mut cluster = reboot_without_marks();
    ["a", "b"].into_iter().for_each(|name| _ = cluster.at(name).take(Input::AcceptLoss));
    cluster.run_until("the era", |it| era(it.status("a").applied_term) == 1);
    cluster.at("c").is_paused = true;
    cluster.run(10.0);
    cluster.at("c").is_paused = false;
    cluster.run(VOUCH.duration.as_secs_f32());
    cluster.assert_serves("avocado");
    cluster
}

fn replace_marks(cluster: &mut Cluster) {
    cluster.archive.values_mut().for_each(|marks| marks.missing.clear());
}

fn recover_from_an_accepted_loss() -> Cluster {
    let mut cluster = accept_a_first_loss();
    replace_marks(&mut cluster);
    cluster.run(5.0);
    cluster
}

/// The leader is lost with its marks, and the only other holder of `berry` is reverted with its memory. Returns whether the
/// shard then releases a rival in the same era, and so without a replay. If `c` is to lead, it has the longer log and a vouch.
fn skips_the_replay_of_a_second_loss(mut cluster: Cluster, is_c_to_lead: bool) -> bool {
    let leader = cluster.leader(SHARD).unwrap();
    assert_ne!(leader, "c", "the script needs c to follow");
    let (partner, before) = (if leader == "a" { "b" } else { "a" }, era(cluster.status("c").applied_term));
    let earlier = cluster.at(partner).past.clone();
    cluster.link_only(&[(leader, if is_c_to_lead { "c" } else { partner })]);
    cluster.at(leader).take(Input::Write(SHARD, "almond".into()));
    cluster.run(0.3);
    let memory = if is_c_to_lead { earlier } else { cluster.at(partner).past.clone() };
    cluster.link_only(&[(leader, partner)]);
    replace_marks(&mut cluster);
    cluster.commit(SHARD, "berry");
    assert!(cluster.is_released(SHARD, "berry"), "the script needs an ack");
    cluster.processes.remove(leader);
    cluster.processes.insert(partner, Process::resume(memory));
    [leader, partner].into_iter().for_each(|name| lose_marks(&mut cluster, name));
    cluster.in_flight.clear();
    cluster.links = None;
    if is_c_to_lead {
        cluster.at("c").take(Input::AcceptLoss);
    }
    cluster.run(30.0);
    let Some(leader) = cluster.leader(SHARD) else {
        let is_held = |name| matches!(cluster.status(name).hold, Some(Hold::MarksMissing(_)));
        assert!(is_held(partner) && !is_c_to_lead, "the shard waits for something other than a vouch");
        return false;
    };
    cluster.at(leader).take(Input::Write(SHARD, "cherry".into()));
    cluster.run(3.0);
    assert!(!cluster.holds(leader, SHARD, "berry"), "the script needs a loss");
    cluster.is_released(SHARD, "cherry") && era(cluster.status(leader).applied_term) == before
}

#[test]
fn a_first_loss_beside_a_reverted_machine_is_not_passed_over() {
    for is_c_to_lead in [false, true] {
        let mut cluster = Cluster::form(&["a", "b", "c"]);
        cluster.commit(SHARD, "apple");
        assert!(!skips_the_replay_of_a_second_loss(cluster, is_c_to_lead));
    }
}

#[test]
fn a_follower_does_not_excuse_a_second_loss_by_the_vouch_for_the_first() {
    assert!(
        !skips_the_replay_of_a_second_loss(recover_from_an_accepted_loss(), false),
        "the replay is skipped"
    );
}

#[test]
fn a_vouch_for_a_second_loss_begins_an_era_on_a_voter_that_missed_the_first() {
    assert!(
        !skips_the_replay_of_a_second_loss(recover_from_an_accepted_loss(), true),
        "the replay is skipped"
    );
}

#[test]
fn a_machine_that_is_reverted_to_the_time_of_a_first_loss_does_not_excuse_a_second() {
    assert!(!skips_the_replay_of_a_second_loss(accept_a_first_loss(), false), "the replay is skipped");
}

/// The second loss leaves the register as the first did, and so gets the same number.
fn lose_the_register_too(mut cluster: Cluster) -> Cluster {
    cluster.floors.clear();
    cluster
}

#[test]
fn a_replica_that_has_seen_the_marks_come_back_needs_no_number_to_notice_a_second_loss() {
    for is_c_to_lead in [false, true] {
        let cluster = lose_the_register_too(recover_from_an_accepted_loss());
        assert!(!skips_the_replay_of_a_second_loss(cluster, is_c_to_lead), "the replay is skipped");
    }
}

#[test]
fn a_reverted_machine_does_not_excuse_a_second_loss_that_leaves_the_register_as_the_first_did() {
    let is_skipped = skips_the_replay_of_a_second_loss(lose_the_register_too(accept_a_first_loss()), false);
    known_bug("vouch-outlives-its-loss", "the replay is skipped", || {
        assert!(!is_skipped, "the replay is skipped")
    });
}

/// `b` and `c` go on without `a`, and all that is left of that is `b`'s earlier disk.
fn go_on_and_lose_it_with_the_marks(cluster: &mut Cluster, disk: DiskImage) {
    cluster.run(5.0);
    cluster.commit(SHARD, "berry");
    ["b", "c"].into_iter().for_each(|name| lose_marks(cluster, name));
    cluster.processes.remove("c");
    cluster.start("b", disk);
    cluster.links = None;
    ["a", "b"].into_iter().for_each(|name| _ = cluster.at(name).take(Input::AcceptLossOf(SHARD)));
    cluster.assert_serves("cherry");
    assert!(cluster.holds("b", SHARD, "stale"), "the script needs the deposed leader to win");
}

#[test]
fn what_a_deposed_leader_never_committed_is_undone_although_its_successors_marks_are_lost() {
    for restarts in [false, true] {
        let (mut cluster, disk) = cut_off_the_leader();
        cluster.at("a").take(Input::Write(SHARD, "stale".into()));
        cluster.run(0.1);
        if restarts {
            cluster.restart("a");
        }
        go_on_and_lose_it_with_the_marks(&mut cluster, disk);
        assert_eq!(lone_words(&cluster), ["stale"], "the stale entry is kept");
    }
}

/// `c` lacks the last acked entry, and only `a` has the one after that.
#[test]
fn the_newest_disks_give_up_only_what_no_majority_has_stored() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.commit(SHARD, "apple");
    cluster.link_only(&[("a", "b")]);
    cluster.commit(SHARD, "berry");
    cluster.link_only(&[]);
    cluster.at("a").take(Input::Write(SHARD, "stale".into()));
    cluster.run(0.1);
    for name in ["a", "b", "c"] {
        lose_marks(&mut cluster, name);
        cluster.restart(name);
    }
    cluster.links = None;
    cluster.run(3.0);
    ["a", "b", "c"].into_iter().for_each(|name| _ = cluster.at(name).take(Input::AcceptLoss));
    cluster.assert_serves("cherry");
    assert_eq!(era(cluster.status("a").applied_term), 1, "the script needs an accepted loss");
    assert!(!is_contested(&cluster), "the last acked payments would be undone");
    assert_eq!(lone_words(&cluster), ["stale"]);
}

/// A disk learns of a commit only with its next write, and a sole voter has nobody to share its log with.
#[test]
fn the_newest_disks_keep_their_last_acked_entry_however_few_voters_there_are() {
    for names in [&["a"][..], &["a", "b"]] {
        let mut cluster = Cluster::form_with(names.len() as u32, names);
        cluster.commit(SHARD, "apple");
        let leader = cluster.leader(SHARD).unwrap();
        cluster.at(leader).take(Input::Write(SHARD, "berry".into()));
        cluster.run_until("the answer", |it| it.is_released(SHARD, "berry"));
        for name in names {
            lose_marks(&mut cluster, name);
            cluster.restart(name);
            cluster.at(name).take(Input::AcceptLoss);
        }
        cluster.assert_serves("cherry");
        assert_eq!(era(cluster.status("a").applied_term), 1, "the script needs an accepted loss");
        assert!(!is_contested(&cluster) && lone_words(&cluster).is_empty(), "{names:?} undo an acked entry");
    }
}

fn reboot_without_marks_and_accept_loss(cluster: &mut Cluster, names: &[Name]) {
    cluster.in_flight.clear();
    for name in names {
        lose_marks(cluster, name);
        cluster.restart(name);
        cluster.at(name).take(Input::AcceptLossOf(SHARD));
    }
}

fn begin_to_move_a_sole_voter() -> Cluster {
    let mut cluster = Cluster::form_with(1, &["a", "b"]);
    cluster.commit(SHARD, "apple");
    cluster.send_order(SHARD, ChangeKind::Move { from: Some(node("a")), to: node("b") });
    cluster
}

/// `a` sends an entry before it has synced it, and loses it in a power cut. It could then have written another in its place.
#[test]
fn the_successor_of_a_sole_voter_gives_up_what_only_it_has_stored() {
    let mut cluster = begin_to_move_a_sole_voter();
    cluster.run_until("the promotion", |it| it.status("a").route.unwrap().membership.is_joint());
    cluster.at("a").take(Input::HangDisk);
    cluster.at("a").take(Input::Write(SHARD, "stale".into()));
    cluster.run(0.03);
    reboot_without_marks_and_accept_loss(&mut cluster, &["a", "b"]);
    cluster.assert_serves("cherry");
    assert!(cluster.holds("b", SHARD, "stale"), "the script needs the successor to win");
    assert_eq!(lone_words(&cluster), ["stale"], "the stale entry is kept");
}

#[test]
fn the_newest_disks_keep_their_acked_entries_at_every_step_of_a_sole_voters_move() {
    let mut was_joint = false;
    for steps in 1.. {
        let mut cluster = begin_to_move_a_sole_voter();
        for step in 0..steps {
            if let Some(leader) = cluster.leader(SHARD) {
                cluster.at(leader).take(Input::Write(SHARD, format!("fig{step}")));
            }
            cluster.run(0.006);
        }
        let mut acked = BTreeSet::new();
        cluster.extend_released(&mut acked, 0);
        let members = cluster.at("b").host.membership(SHARD);
        was_joint |= members.is_joint();
        reboot_without_marks_and_accept_loss(&mut cluster, &["a", "b"]);
        cluster.run(6.0);
        let leader = cluster.leader(SHARD).expect("the script needs a leader");
        assert!(
            acked.iter().all(|it| cluster.holds(leader, SHARD, it)),
            "an acked entry is lost at step {steps}"
        );
        for machine in cluster.processes.values().filter_map(|it| it.host.machine(SHARD)) {
            assert!(
                machine.lone.iter().all(|it| !acked.contains(it)),
                "an acked entry is undone at step {steps}"
            );
        }
        if was_joint && !members.is_moving() {
            return;
        }
        assert!(steps < 400, "the script needs the move to end");
    }
}

/// `b` has the entry too, and is still loading when the loss is accepted.
#[test]
fn an_acked_entry_stays_although_the_other_voter_that_has_it_is_silent() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.commit(SHARD, "apple");
    cluster.link_only(&[("a", "b")]);
    cluster.commit(SHARD, "berry");
    cluster.at("a").take(Input::Write(SHARD, "acked".into()));
    cluster.run_until("the answer", |it| it.is_released(SHARD, "acked"));
    cluster.link_only(&[("a", "c")]);
    for name in ["a", "b", "c"] {
        lose_marks(&mut cluster, name);
        cluster.restart(name);
    }
    ["a", "c"].into_iter().for_each(|name| _ = cluster.at(name).take(Input::AcceptLoss));
    cluster.assert_serves("cherry");
    assert_eq!(era(cluster.status("a").applied_term), 1, "the script needs an accepted loss");
    assert!(!is_contested(&cluster));
    known_bug("replay-undoes-acked-payments", "the acked entry is undone", || {
        assert!(lone_words(&cluster).is_empty(), "the acked entry is undone")
    });
}

/// `b` helps to commit the entry, and then forgets it under a false vouch.
#[test]
fn an_entry_that_was_committed_and_replaced_is_undone_although_the_marks_of_that_are_lost() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.commit(SHARD, "apple");
    let disk = cluster.image("b");
    cluster.link_only(&[("a", "b")]);
    cluster.without_archive = vec!["a"];
    cluster.at("a").take(Input::Write(SHARD, "stale".into()));
    cluster.run_until("the entry", |it| it.holds("a", SHARD, "stale"));
    cluster.link_only(&[("b", "c")]);
    cluster.start("b", disk.clone());
    cluster.at("b").take(Input::Vouch);
    cluster.run(10.0);
    cluster.without_archive.clear();
    go_on_and_lose_it_with_the_marks(&mut cluster, disk);
    known_bug("replay-undoes-acked-payments", "the stale entry is kept", || {
        assert!(is_contested(&cluster) || lone_words(&cluster) == ["stale"], "the stale entry is kept")
    });
}

/// `a` has every entry. Once an entry of the new era is released, the marks no longer show that.
#[test]
fn a_tail_is_not_judged_until_every_store_answers() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    let disks = ["b", "c"].map(|name| (name, cluster.image(name)));
    cluster.commit(SHARD, "apple");
    cluster.run(3.0);
    cluster.is_one_store_down = true;
    disks.into_iter().for_each(|(name, disk)| cluster.start(name, disk));
    cluster.run(3.0);
    ["b", "c"].into_iter().for_each(|name| _ = cluster.at(name).take(Input::AcceptLossOf(SHARD)));
    cluster.run(10.0);
    assert_eq!(era(cluster.status("a").applied_term), 1, "the script needs an accepted loss");
    cluster.is_one_store_down = false;
    cluster.assert_serves("cherry");
    assert!(!is_contested(&cluster), "the last acked payments would be undone");
    assert!(lone_words(&cluster).is_empty());
}

/// A loss is accepted on older disks, and then on the newer ones, whose nodes have not heard of the first. Its marks are gone.
#[test]
fn a_second_accepted_loss_waits_for_the_directory_and_skips_the_era_of_its_route() {
    let names = ["a", "b", "c"];
    let mut cluster = Cluster::form(&names);
    let older = names.map(|name| (name, cluster.image(name)));
    cluster.commit(SHARD, "apple");
    let newer = names.map(|name| (name, cluster.image(name)));
    for (name, disk) in older {
        cluster.start(name, disk);
        cluster.at(name).take(Input::AcceptLoss);
    }
    cluster.assert_serves("berry");
    let recorded = cluster.status("a").route.unwrap().membership;

    for (name, disk) in newer {
        lose_marks(&mut cluster, name);
        cluster.start(name, disk);
        cluster.at(name).host.set_routes_stale(true);
        cluster.at(name).take(Input::AcceptLoss);
    }
    cluster.run(10.0);
    assert_eq!(cluster.status("a").refusal, Some(MarkRefusal::DirectoryUnheard));
    for name in names {
        cluster.at(name).host.learn_membership(SHARD, &recorded);
        cluster.at(name).host.set_routes_stale(false);
    }
    cluster.assert_serves("cherry");
    assert_eq!(era(cluster.status("a").applied_term), 2, "the replay would keep what was given up");
}

#[test]
fn a_vouch_that_names_the_shard_does_not_wait_for_the_directory() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    reboot_without_marks_and_accept_loss(&mut cluster, &["a", "b", "c"]);
    cluster.processes.values_mut().for_each(|it| it.host.set_routes_stale(true));
    cluster.assert_serves("cherry");
}

#[test]
fn the_tail_of_a_replica_that_loses_the_election_is_overwritten() {
    let (mut cluster, _) = cut_off_the_leader();
    cluster.at("a").take(Input::Write(SHARD, "stale".into()));
    cluster.run(5.0);
    cluster.commit(SHARD, "avocado");
    let disk = cluster.image("b");
    go_on_and_lose_it(&mut cluster, disk);
    assert!(cluster.holds("a", SHARD, "cherry") && !cluster.holds("a", SHARD, "stale"));
}

#[test]
fn a_follower_that_catches_up_takes_no_tail_for_released_before_it_has_the_eras_first_entry() {
    let (mut cluster, disk) = cut_off_the_leader();
    let disk_of_c = cluster.image("c");
    // Each fills a message of its own.
    let tail = ["stale", "stalled"].map(|word| word.repeat(60_000));
    for word in &tail {
        cluster.at("a").take(Input::Write(SHARD, word.clone()));
        cluster.run(0.05);
    }
    go_on_and_lose_it(&mut cluster, disk);
    cluster.start("c", disk_of_c);
    let may_tell =
        |it: &Cluster| it.processes["c"].host.machine(SHARD).unwrap().released().contains(&tail[0]);
    cluster.run_until("c to catch up", may_tell);
    assert_eq!(era(cluster.status("c").mark.unwrap().position.term), 1);
}

#[test]
fn a_split_that_was_never_committed_is_dropped() {
    let (mut cluster, disk) = cut_off_the_leader();
    cluster.send_order(SHARD, ChangeKind::Split(prefix('n')));
    go_on_and_lose_it(&mut cluster, disk);
    assert!(cluster.leader(UPPER).is_none(), "the new shard serves, although the lost history had no split");
    ["a", "b"].into_iter().for_each(|name| cluster.restart(name));
    ["a", "b"].into_iter().for_each(|name| _ = cluster.at(name).take(Input::Vouch));
    cluster.assert_serves("tomato");
    assert!(cluster.leader(UPPER).is_none());
}

/// A replay cannot undo what lies before a split, so it must be able to keep that.
#[test]
fn a_split_is_proposed_only_once_every_entry_before_it_is_released() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.link_only(&[("a", "b")]);
    cluster.with_hung_archive = vec!["a"];
    cluster.at("a").take(Input::Write(SHARD, "apple".into()));
    cluster.run_until("the entry", |it| it.holds("a", SHARD, "apple"));
    cluster.send_order(SHARD, ChangeKind::Split(prefix('n')));
    cluster.run(0.3);
    assert!(!cluster.is_released(SHARD, "apple"), "the script needs the entry to be held");
    assert!(cluster.at("a").host.machine(UPPER).is_none(), "the split follows an entry that is not released");

    // Writes keep coming, and must not put the split off.
    cluster.with_hung_archive.clear();
    for step in 0..20 {
        cluster.at("a").take(Input::Write(SHARD, format!("fig{step}")));
        cluster.run(0.006);
    }
    assert!(cluster.at("a").host.machine(UPPER).is_some(), "the split never comes");
    cluster.assert_serves("cherry");
}

#[test]
fn the_new_shard_of_a_split_that_was_applied_and_never_released_begins_an_era_too() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.commit(SHARD, "apple");
    let disk = cluster.image("b");
    cluster.link_only(&[("a", "b")]);
    cluster.without_archive = vec!["a"];
    cluster.send_order(SHARD, ChangeKind::Split(prefix('n')));
    cluster.run_until("the split", |it| it.processes["a"].host.machine(UPPER).is_some());
    cluster.link_only(&[("b", "c")]);
    cluster.start("b", disk.clone());
    cluster.at("b").take(Input::Vouch);
    cluster.run(10.0);
    cluster.commit(SHARD, "berry");
    cluster.without_archive.clear();
    accept_loss(&mut cluster, disk);
    let leader = cluster.leader(UPPER).expect("the new shard has no leader");
    assert_eq!(era(cluster.at(leader).host.route(UPPER).unwrap().term), 1);
}

#[test]
fn a_move_that_was_never_committed_goes_ahead() {
    let (mut cluster, disk) = cut_off_the_leader();
    cluster.link_only(&[("b", "c"), ("a", "d")]);
    cluster.send_order(SHARD, ChangeKind::Move { from: Some(node("c")), to: node("d") });
    go_on_and_lose_it(&mut cluster, disk);
    assert!(cluster.holds("d", SHARD, "cherry") && !cluster.status("b").has_forked);
}
