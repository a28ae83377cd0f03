//! More disks go back in time than rejoining alone can bear.

use tollgate_known_bug::known_bug;
use tollgate_multiraft::{Hold, Phase};
use tollgate_topology::ChangeKind;

use crate::LOST;
use crate::cluster::*;

/// `b` has been told by `a` that an entry is committed, and waits behind its fence. Then `a` forgets the entry too.
fn second_old_disk(is_rolled_back: bool) {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    let (old_a, old_b) = (cluster.image("a"), cluster.image("b"));
    cluster.link_only(&[("a", "b")]);
    cluster.commit(SHARD, "apple");
    cluster.link_only(&[]);
    cluster.run(3.0);

    cluster.start("b", old_b);
    cluster.link_only(&[("b", "a"), ("b", "c")]);
    while cluster.at("b").host.statuses().any(|it| matches!(it.phase, Phase::Rejoining { .. })) {
        cluster.run(0.006);
    }
    assert!(!cluster.holds("b", SHARD, "apple"), "the script needs b to be behind its fence");
    let disk = if is_rolled_back { old_a } else { cluster.image("a") };
    cluster.start("a", disk);
    cluster.links = None;
    cluster.assert_no_leader_lacks(SHARD, "apple");
}

#[test]
fn a_replica_that_was_told_of_a_commit_does_not_let_its_group_go_on_without_it() {
    second_old_disk(true);
}

#[test]
fn control_the_second_replica_only_restarts() {
    second_old_disk(false);
}

/// `a` and `b` store a word without `c`, or all three do. Then they come back on disks from before it.
fn restore_a_majority(restored: &[Name], is_missed: bool) -> Cluster {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    let backups = Vec::from_iter(restored.iter().map(|name| cluster.image(name)));
    if is_missed {
        cluster.link_only(&[("a", "b")]);
    }
    cluster.commit(SHARD, "apple");
    cluster.run(1.0);
    restored.iter().zip(backups).for_each(|(name, backup)| cluster.start(name, backup));
    cluster.links = None;
    cluster
}

#[test]
fn two_old_disks_are_noticed() {
    restore_a_majority(&["a", "b"], true).assert_no_leader_lacks(SHARD, "apple");
}

#[test]
fn three_old_disks_are_noticed() {
    restore_a_majority(&["a", "b", "c"], false).assert_no_leader_lacks(SHARD, "apple");
}

#[test]
fn former_members_do_not_revive_a_shard() {
    let mut cluster = Cluster::form(&["a", "b", "c", "d", "e"]);
    let backups = ["a", "b", "c"].map(|name| (name, cluster.image(name)));
    cluster.order(SHARD, ChangeKind::Move { from: Some(node("b")), to: node("d") });
    cluster.order(SHARD, ChangeKind::Move { from: Some(node("c")), to: node("e") });
    cluster.commit(SHARD, "apple");
    cluster.processes.clear();
    backups.into_iter().for_each(|(name, backup)| cluster.start(name, backup));
    cluster.assert_no_leader_lacks(SHARD, "apple");
}

#[test]
fn a_word_that_all_its_holders_have_lost_comes_back() {
    known_bug("all-holders-lose-an-entry", "has no leader", || {
        let mut cluster = restore_a_majority(&["a", "b"], true);
        cluster.assert_serves("berry");
        cluster.assert_no_leader_lacks(SHARD, "apple");
    });
}

#[test]
fn a_restore_of_every_disk_and_the_archive_is_noticed() {
    known_bug("everything-goes-back", LOST, || {
        let mut cluster = Cluster::form(&["a", "b", "c"]);
        let (archive, backups) =
            (cluster.archive.clone(), ["a", "b", "c"].map(|name| (name, cluster.image(name))));
        cluster.commit(SHARD, "apple");
        cluster.archive = archive;
        backups.into_iter().for_each(|(name, backup)| cluster.start(name, backup));
        cluster.assert_no_leader_lacks(SHARD, "apple");
    });
}

/// `a` and `b` store a word without `c`, and this much later both go back to just before it.
fn restore_after(seconds: f32) {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.link_only(&[("a", "b")]);
    // Marks are written at each whole second.
    cluster.run(0.1);
    let backups = ["a", "b"].map(|name| (name, cluster.image(name)));
    cluster.at("a").take(Input::Write(SHARD, "apple".into()));
    cluster.run(seconds);
    assert!(cluster.holds("a", SHARD, "apple"), "the script needs apple to be committed");
    backups.into_iter().for_each(|(name, backup)| cluster.start(name, backup));
    cluster.links = None;
    cluster.assert_no_leader_lacks(SHARD, "apple");
}

#[test]
fn disks_that_go_back_by_less_than_a_second_are_noticed() {
    restore_after(0.3);
}

#[test]
fn control_the_marks_are_written_first() {
    restore_after(1.3);
}

#[test]
fn disks_that_go_back_to_a_moment_in_an_outage_of_the_archive_are_noticed() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.is_archive_down = true;
    cluster.commit(SHARD, "apple");
    assert!(cluster.is_released(SHARD, "apple"), "every voter has apple");
    let backups = ["a", "b"].map(|name| (name, cluster.image(name)));
    cluster.link_only(&[("a", "b")]);
    cluster.commit(SHARD, "berry");
    cluster.run(10.0);
    assert!(!cluster.is_released(SHARD, "berry"), "clients were told of berry, which is about to be lost");
    backups.into_iter().for_each(|(name, backup)| cluster.start(name, backup));
    (cluster.links, cluster.is_archive_down) = (None, false);
    cluster.assert_no_leader_lacks(SHARD, "apple");
    cluster.assert_serves("cherry");
}

/// With the marks lost, nothing keeps the former members from reviving the shard while they are cut off.
pub fn revive() -> Cluster {
    revive_after(|_| {})
}

/// `prelude` is the first thing that the former members forget.
fn revive_after(prelude: impl FnOnce(&mut Cluster)) -> Cluster {
    let mut cluster = Cluster::form(&["a", "b", "c", "d", "e", "f", "g"]);
    let backups = ["a", "b", "c"].map(|name| (name, cluster.image(name)));
    prelude(&mut cluster);
    for (from, to) in [("b", "d"), ("c", "e"), ("a", "f")] {
        cluster.order(SHARD, ChangeKind::Move { from: Some(node(from)), to: node(to) });
    }
    cluster.commit(SHARD, "apple");
    cluster.archive.clear();
    let revived = [("a", "b"), ("a", "c"), ("b", "c"), ("a", "g"), ("b", "g"), ("c", "g")];
    cluster.link_only(&[&revived[..], &[("d", "e"), ("d", "f"), ("e", "f")]].concat());
    for (name, backup) in backups {
        cluster.start(name, backup);
        cluster.at(name).take(Input::NonMembers(["d", "e", "f"].map(node).into()));
    }
    cluster.run(5.0);
    assert!(
        ["a", "b", "c"].iter().any(|name| cluster.at(name).host.leads(SHARD)),
        "the script needs a revival"
    );
    cluster
}

#[test]
fn former_members_that_have_revived_a_shard_stop_once_they_reach_its_present_ones() {
    let mut cluster = revive();
    cluster.links = None;
    cluster.run(20.0);
    cluster.assert_no_leader_lacks(SHARD, "apple");
}

/// The true shard has made three moves. The revived one makes this many before the two meet.
pub fn meet_after_moves(moves: usize) -> Cluster {
    meet(revive(), moves)
}

fn meet(cluster: Cluster, moves: usize) -> Cluster {
    meet_after(cluster, moves, |_| {})
}

/// `last_step` is the last thing that the revived side does by itself.
fn meet_after(mut cluster: Cluster, moves: usize, last_step: impl FnOnce(&mut Cluster)) -> Cluster {
    // Orders go to the first leader that is running.
    ["d", "e", "f"].into_iter().for_each(|name| cluster.at(name).is_paused = true);
    for [from, to] in [["c", "g"], ["g", "c"]].into_iter().cycle().take(moves) {
        cluster.order(SHARD, ChangeKind::Move { from: Some(node(from)), to: node(to) });
    }
    assert_eq!(cluster.status("a").route.unwrap().membership.version as usize, 3 * moves);
    last_step(&mut cluster);
    cluster.processes.values_mut().for_each(|it| it.is_paused = false);
    // `d` is the first to hear of it. Its serial is the lowest, so even a low version takes it for removed.
    cluster.links.as_mut().unwrap().extend(["a", "b", "c"].into_iter().flat_map(|it| [(it, "d"), ("d", it)]));
    cluster.run(10.0);
    cluster.links = None;
    cluster.run(20.0);
    for name in ["d", "e", "f"] {
        assert!(cluster.holds(name, SHARD, "apple"), "{name} has deleted its replica");
    }
    cluster
}

#[test]
fn a_revived_shard_with_a_lower_version_does_not_disturb_the_true_one() {
    let mut cluster = meet_after_moves(2);
    cluster.assert_serves("berry");
    cluster.assert_no_leader_lacks(SHARD, "apple");
}

#[test]
fn a_revived_shard_with_as_high_a_version_does_not_destroy_the_true_one() {
    meet_after_moves(3);
    meet_after_moves(4);
}

/// The operator stops the former members, and restarts the true ones.
pub fn restart_true_replicas(cluster: &mut Cluster) {
    cluster.processes.retain(|name, _| ["d", "e", "f"].contains(name));
    cluster.in_flight.clear();
    ["d", "e", "f"].into_iter().for_each(|name| cluster.restart(name));
}

#[test]
fn true_replicas_that_have_stopped_serve_again_after_a_restart() {
    let mut cluster = meet_after_moves(4);
    restart_true_replicas(&mut cluster);
    known_bug("restart-does-not-end-a-fork", "has no leader", || assert_serves_and_moves(cluster));
}

/// The revived side answers in an outage, which leaves the archive as it would be if it had not.
#[test]
fn a_revived_side_may_have_answered_although_no_mark_says_so() {
    let mut cluster = meet_after(revive(), 4, |cluster| {
        let marks = cluster.archive.clone();
        cluster.is_archive_down = true;
        cluster.commit(SHARD, "avocado");
        cluster.run_until("the answer", |it| it.is_released(SHARD, "avocado"));
        assert_eq!(cluster.archive, marks);
    });
    restart_true_replicas(&mut cluster);
    cluster.is_archive_down = false;
    cluster.assert_no_leader_lacks(SHARD, "avocado");
}

/// The marks show that the other side may have answered too, so the operator must give its history up.
#[test]
fn true_replicas_that_have_stopped_serve_again_after_an_accepted_loss() {
    let mut cluster = meet_after_moves(4);
    restart_true_replicas(&mut cluster);
    cluster.run(10.0);
    let is_held = |name| matches!(cluster.status(name).hold, Some(Hold::OtherHistory(_)));
    assert!(cluster.leader(SHARD).is_none() && ["d", "e", "f"].into_iter().any(is_held));
    ["d", "e", "f"].into_iter().for_each(|name| drop(cluster.at(name).take(Input::AcceptLossOf(SHARD))));
    assert_serves_and_moves(cluster);
}

/// Once the true replicas are current, they move like any others.
fn assert_serves_and_moves(mut cluster: Cluster) {
    cluster.assert_serves("berry");
    cluster.assert_no_leader_lacks(SHARD, "apple");
    cluster.start("h", Default::default());
    cluster.order(SHARD, ChangeKind::Move { from: Some(node("d")), to: node("h") });
    cluster.run(10.0);
    assert!(cluster.holds("h", SHARD, "apple") && !cluster.holds("d", SHARD, "apple"));
}

#[test]
fn a_revived_shard_with_a_higher_version_stops_too() {
    meet_after_moves(4).assert_no_leader_lacks(SHARD, "apple");
}

/// Each side's directory has told its nodes of their own members, so neither takes an equal version for news.
#[test]
fn a_revived_shard_with_the_same_version_stops_too() {
    let mut cluster = revive();
    ["d", "e", "f"].into_iter().for_each(|name| cluster.at(name).is_paused = true);
    for [from, to] in [["c", "g"], ["g", "c"], ["c", "g"]] {
        cluster.order(SHARD, ChangeKind::Move { from: Some(node(from)), to: node(to) });
    }
    for name in ["a", "b", "g", "d", "e", "f"] {
        let members = cluster.status(name).route.unwrap().membership;
        assert_eq!(members.version, 9);
        cluster.at(name).host.learn_membership(SHARD, &members);
        cluster.at(name).is_paused = false;
    }
    cluster.at("g").take(Input::NonMembers(["d", "e", "f"].map(node).into()));
    cluster.links = None;
    cluster.assert_no_leader_lacks(SHARD, "apple");
}

/// Both histories begin with an election, so nothing shows which one has forgotten.
#[test]
fn a_revived_shard_stops_even_if_nothing_shows_that_it_is_the_revived_one() {
    for moves in [2, 4] {
        let revived = revive_after(|cluster| cluster.order(SHARD, ChangeKind::Lead(node("b"))));
        meet(revived, moves).assert_no_leader_lacks(SHARD, "apple");
    }
}

/// Its members are all newer than any that the true replicas know of, so its membership could be a later one of theirs.
#[test]
fn a_revived_shard_that_has_replaced_all_its_members_deletes_no_true_replica() {
    let mut cluster = revive();
    ["d", "e", "f"].into_iter().for_each(|name| cluster.at(name).is_paused = true);
    for [from, to] in [["c", "g"], ["b", "c"], ["a", "b"], ["g", "a"], ["c", "g"], ["b", "c"]] {
        cluster.order(SHARD, ChangeKind::Move { from: Some(node(from)), to: node(to) });
    }
    assert!(cluster.status("a").route.unwrap().membership.members.iter().all(|it| it.id.serial > 9));
    cluster.processes.values_mut().for_each(|it| it.is_paused = false);
    cluster.links = None;
    cluster.run(20.0);
    for name in ["d", "e", "f"] {
        assert!(cluster.holds(name, SHARD, "apple"), "{name} has deleted its replica");
    }
    cluster.assert_no_leader_lacks(SHARD, "apple");
}

#[test]
fn former_members_keep_what_they_accepted_before_they_stopped() {
    let mut cluster = revive();
    cluster.commit(SHARD, "berry");
    cluster.links = None;
    cluster.run(20.0);
    for name in ["a", "b", "c"] {
        assert!(cluster.holds(name, SHARD, "berry"), "{name} has deleted its replica");
        assert!(cluster.status(name).has_forked, "{name} raises no alarm");
    }
    cluster.assert_serves("cherry");
}
