//! A replica comes back with entries that its group has gone on without. It may have their only copy.

use tollgate_multiraft::Phase;
use tollgate_topology::ChangeKind;

use crate::cluster::*;
use crate::words::prefix;

const DELETED: &str = "the only copy has been deleted";

/// An operator gives up on `a`, the only one left with some words. It is still cut off.
fn accept_a_loss() -> Cluster {
    accept_a_loss_after(Input::AcceptLoss, |_| {})
}

/// What `a` and `b` do in `last_step` is lost too.
fn accept_a_loss_after(vouch: Input, last_step: impl FnOnce(&mut Cluster)) -> Cluster {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    let backup = cluster.image("b");
    cluster.link_only(&[("a", "b")]);
    ["apple", "berry", "cherry"].into_iter().for_each(|word| cluster.commit(SHARD, word));
    last_step(&mut cluster);
    cluster.link_only(&[("b", "c")]);
    cluster.start("b", backup);
    cluster.run(1.0);
    cluster.at("b").take(vouch);
    cluster.run(5.0);
    cluster.commit(SHARD, "date");
    cluster
}

/// The directory takes `a` for a silent replica.
fn drop_a(cluster: &mut Cluster) {
    cluster.order(SHARD, ChangeKind::Drop(node("a")));
    let members = cluster.status("b").route.unwrap().membership;
    assert!(members.on(node("a")).is_none(), "the script needs a to be dropped");
    cluster.at("a").host.learn_membership(SHARD, &members);
}

#[test]
fn a_replica_with_entries_that_its_group_has_lost_stops_and_keeps_them() {
    let mut cluster = accept_a_loss();
    cluster.links = None;
    cluster.assert_serves("elder");
    assert!(cluster.status("a").has_forked && cluster.holds("a", SHARD, "cherry"));
    // Nothing else in its report would keep the directory from letting a partner be removed.
    let (status, term) = (cluster.status("a"), cluster.status("b").route.unwrap().term);
    assert!(status.is_current && status.phase == Phase::Following && !status.is_dependable());
    assert_eq!(status.route.unwrap().term, term);

    drop_a(&mut cluster);
    cluster.order(SHARD, ChangeKind::Move { from: None, to: node("a") });
    assert!(cluster.holds("a", SHARD, "cherry"), "{DELETED}");
}

#[test]
fn a_replica_that_has_stopped_is_kept_through_restarts() {
    let mut cluster = accept_a_loss();
    cluster.links = None;
    cluster.assert_serves("elder");
    drop_a(&mut cluster);
    for _start in 0..2 {
        cluster.restart("a");
        cluster.run(5.0);
        assert!(cluster.holds("a", SHARD, "cherry"), "{DELETED}");
        assert!(cluster.status("a").has_forked, "it raises no alarm");
    }
    cluster.order(SHARD, ChangeKind::Move { from: None, to: node("a") });
    assert!(cluster.holds("a", SHARD, "cherry"), "{DELETED}");
}

#[test]
fn a_replica_that_was_dropped_before_it_came_back_keeps_the_lost_entries() {
    let mut cluster = accept_a_loss();
    cluster.at("a").is_paused = true;
    drop_a(&mut cluster);
    (cluster.at("a").is_paused, cluster.links) = (false, None);
    cluster.run(5.0);
    assert!(cluster.holds("a", SHARD, "cherry"), "{DELETED}");
}

/// The group's log grows longer than the one that it has lost, so no position gives the loss away.
fn go_on_for_long(cluster: &mut Cluster) {
    cluster.at("a").is_paused = true;
    (0..20).for_each(|number| cluster.commit(SHARD, &format!("elder-{number}")));
}

fn assert_a_is_kept(mut cluster: Cluster) {
    (cluster.at("a").is_paused, cluster.links) = (false, None);
    cluster.run(10.0);
    assert!(cluster.holds("a", SHARD, "cherry"), "{DELETED}");
    assert!(cluster.status("a").has_forked, "it raises no alarm");
    cluster.assert_serves("fig");
}

#[test]
fn a_replica_that_was_dropped_long_after_the_loss_keeps_the_lost_entries() {
    let mut cluster = accept_a_loss();
    go_on_for_long(&mut cluster);
    drop_a(&mut cluster);
    assert_a_is_kept(cluster);
}

#[test]
fn a_snapshot_does_not_replace_the_lost_entries() {
    let mut cluster = accept_a_loss();
    go_on_for_long(&mut cluster);
    // A split is followed by a checkpoint, and the log is no longer kept for `a`.
    cluster.order(SHARD, ChangeKind::Split(prefix('n')));
    assert_a_is_kept(cluster);
}

#[test]
fn a_new_replica_on_the_same_node_does_not_replace_the_lost_entries() {
    let mut cluster = accept_a_loss();
    go_on_for_long(&mut cluster);
    cluster.order(SHARD, ChangeKind::Drop(node("a")));
    cluster.send_order(SHARD, ChangeKind::Move { from: None, to: node("a") });
    assert_a_is_kept(cluster);
}

#[test]
fn lost_entries_are_kept_when_the_group_no_longer_remembers_the_loss() {
    let mut cluster = accept_a_loss();
    cluster.at("a").is_paused = true;
    for name in ["b", "c"].into_iter().cycle().take(520) {
        cluster.order(SHARD, ChangeKind::Lead(node(name)));
        assert_eq!(cluster.leader(SHARD), Some(name), "the script needs a handover");
    }
    drop_a(&mut cluster);
    assert_a_is_kept(cluster);
}

/// The lost entries began a move, which leaves their holder no majority of its own.
#[test]
fn a_lost_change_of_members_does_not_stop_the_group() {
    let mut cluster = accept_a_loss_after(Input::AcceptLossOf(SHARD), |cluster| {
        cluster.start("d", Default::default());
        cluster.link_only(&[("a", "b"), ("a", "d")]);
        cluster.order(SHARD, ChangeKind::Move { from: Some(node("b")), to: node("d") });
        assert_eq!(cluster.status("a").route.unwrap().membership.version, 1);
        cluster.processes.remove("d");
    });
    go_on_for_long(&mut cluster);
    drop_a(&mut cluster);
    assert_a_is_kept(cluster);
}

/// The lost entries moved `b`'s replica to `d`, so their holders are a majority of members that the group has never had.
fn accept_the_loss_of_a_move() -> Cluster {
    let mut cluster = Cluster::form(&["a", "b", "c", "d"]);
    let backups = ["b", "c"].map(|name| (name, cluster.image(name)));
    ["apple", "berry", "cherry"].into_iter().for_each(|word| cluster.commit(SHARD, word));
    cluster.order(SHARD, ChangeKind::Move { from: Some(node("b")), to: node("d") });
    assert_eq!(cluster.status("a").route.unwrap().membership.version, 3);
    cluster.link_only(&[("b", "c")]);
    backups.into_iter().for_each(|(name, disk)| cluster.start(name, disk));
    cluster.run(3.0);
    ["b", "c"].into_iter().for_each(|name| _ = cluster.at(name).take(Input::AcceptLossOf(SHARD)));
    cluster.run(5.0);
    cluster.commit(SHARD, "date");
    cluster
}

/// The marks keep their leader from answering too, but only for as long as the archive has them.
fn assert_the_holders_stop(cluster: &mut Cluster) {
    cluster.assert_no_leader_lacks(SHARD, "date");
    assert!(["a", "d"].into_iter().any(|name| cluster.status(name).has_forked), "neither holder has stopped");
}

#[test]
fn holders_of_a_move_that_was_given_up_do_not_serve_in_place_of_the_group() {
    let mut cluster = accept_the_loss_of_a_move();
    cluster.order(SHARD, ChangeKind::Lead(node("b")));
    cluster.links = None;
    assert_the_holders_stop(&mut cluster);
    assert!(cluster.holds("a", SHARD, "cherry") && cluster.holds("b", SHARD, "date"), "{DELETED}");
}

/// The group's membership stops them too. But only its lineage shows that it exists, and has an era that they must not rival.
#[test]
fn holders_that_have_met_the_later_era_are_not_resumed_by_an_accepted_loss() {
    let mut cluster = accept_the_loss_of_a_move();
    let members = cluster.status("b").route.unwrap().membership;
    cluster.link_only(&[("a", "d"), ("b", "c"), ("b", "d")]);
    cluster.at("d").host.learn_membership(SHARD, &members);
    cluster.run(3.0);
    cluster.link_only(&[("a", "d"), ("b", "c")]);
    ["a", "d"].into_iter().for_each(|name| _ = cluster.at(name).take(Input::AcceptLossOf(SHARD)));
    cluster.run(10.0);
    assert!(cluster.status("d").has_forked, "it goes on beside a history that it has met");
    cluster.assert_no_leader_lacks(SHARD, "date");
}

/// The holders are told that they were removed, by a membership that is older than theirs.
#[test]
fn holders_of_a_move_that_was_given_up_do_not_serve_beside_a_group_that_has_dropped_them() {
    let mut cluster = accept_the_loss_of_a_move();
    cluster.order(SHARD, ChangeKind::Drop(node("a")));
    cluster.links = None;
    assert_the_holders_stop(&mut cluster);
}

#[test]
fn a_group_that_has_made_more_changes_than_it_gave_up_goes_on_beside_their_holder() {
    let mut cluster = accept_the_loss_of_a_move();
    cluster.processes.remove("d");
    ["e", "f"].into_iter().for_each(|name| cluster.start(name, Default::default()));
    cluster.link_only(&[("b", "c"), ("b", "e"), ("c", "e"), ("b", "f"), ("c", "f"), ("e", "f")]);
    for [from, to] in [["a", "e"], ["e", "f"]] {
        cluster.order(SHARD, ChangeKind::Move { from: Some(node(from)), to: node(to) });
    }
    assert_eq!(cluster.status("b").route.unwrap().membership.changes(), 6);
    assert_a_is_kept(cluster);
}

#[test]
fn a_lone_holder_of_a_move_that_was_given_up_does_not_stop_the_group() {
    let mut cluster = accept_the_loss_of_a_move();
    cluster.order(SHARD, ChangeKind::Lead(node("b")));
    cluster.processes.remove("d");
    cluster.links = None;
    cluster.run(10.0);
    assert!(!cluster.status("b").has_forked, "the group has stopped");
    cluster.assert_serves("elder");
}
