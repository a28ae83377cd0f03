//! A shard has moved to other nodes, and those that it left go back to their backups behind a cut.

use tollgate_known_bug::known_bug;
use tollgate_topology::{ChangeKind, GroupId};

use crate::cluster::*;
use crate::paying::REPLAYED;
use crate::words::prefix;

const FOUNDERS: [Name; 3] = ["a", "b", "c"];
const NODES: [Name; 6] = ["a", "b", "c", "d", "e", "f"];
const MOVES: [[Name; 2]; 3] = [["b", "d"], ["c", "e"], ["a", "f"]];

fn make_moves(cluster: &mut Cluster, group: GroupId, moves: &[[Name; 2]]) {
    for [from, to] in moves {
        cluster.order(group, ChangeKind::Move { from: Some(node(from)), to: node(to) });
    }
}

fn cut_off_the_founders(cluster: &mut Cluster) {
    cluster.link_only(&[("a", "b"), ("a", "c"), ("b", "c"), ("d", "e"), ("d", "f"), ("e", "f")]);
}

fn accept_the_loss_of_their_disks(cluster: &mut Cluster) {
    FOUNDERS.into_iter().for_each(|name| drop(cluster.at(name).take(Input::AcceptLoss)));
    cluster.run(20.0);
}

/// The nodes in `restored` go back to before the moves, and an operator accepts the loss of the founders' whole disks.
fn restore_after(moves: &[[Name; 2]], restored: &[Name]) -> Cluster {
    let mut cluster = Cluster::form(&NODES);
    let backups = Vec::from_iter(restored.iter().map(|&name| (name, cluster.image(name))));
    make_moves(&mut cluster, SHARD, moves);
    cluster.commit(SHARD, "apple");
    cut_off_the_founders(&mut cluster);
    backups.into_iter().for_each(|(name, backup)| cluster.start(name, backup));
    accept_the_loss_of_their_disks(&mut cluster);
    cluster
}

#[test]
fn the_loss_of_whole_disks_does_not_revive_a_shard_that_has_moved_away() {
    for moves in [&MOVES[..], &MOVES[..2]] {
        let mut cluster = restore_after(moves, &FOUNDERS);
        cluster.assert_no_leader_lacks(SHARD, "apple");
        cluster.assert_serves("berry");
        cluster.links = None;
        cluster.assert_serves("cherry");
        cluster.assert_no_leader_lacks(SHARD, "berry");
    }
}

#[test]
fn a_shard_that_had_moved_away_comes_back_once_its_holders_say_that_they_have_lost_it() {
    let mut cluster = restore_after(&MOVES, &NODES);
    assert_eq!(cluster.leader(SHARD), None);
    cluster.links = None;
    cluster.assert_serves("berry");
}

#[test]
fn a_shard_that_had_moved_away_comes_back_when_its_loss_is_accepted_by_name() {
    let mut cluster = restore_after(&MOVES, &FOUNDERS);
    cluster.processes.retain(|name, _| FOUNDERS.contains(name));
    FOUNDERS.into_iter().for_each(|name| drop(cluster.at(name).take(Input::AcceptLossOf(SHARD))));
    cluster.assert_serves("berry");
}

#[test]
fn a_node_that_had_left_before_the_backup_is_not_waited_for() {
    let mut cluster = Cluster::form(&NODES[..4]);
    make_moves(&mut cluster, SHARD, &[["c", "d"], ["d", "c"]]);
    cluster.processes.remove("d");
    let backups = FOUNDERS.map(|name| (name, cluster.image(name)));
    cluster.commit(SHARD, "apple");
    backups.into_iter().for_each(|(name, backup)| cluster.start(name, backup));
    accept_the_loss_of_their_disks(&mut cluster);
    cluster.assert_serves("berry");
}

/// `a` is a member of both the first shard and the provisional one, whose membership takes the other two for removed.
#[test]
fn a_provisional_replica_does_not_stop_a_first_shard_that_has_partly_moved() {
    let mut cluster = Cluster::form(&NODES);
    let backups = FOUNDERS.map(|name| (name, cluster.image(name)));
    cluster.order(SHARD, ChangeKind::Split(prefix('n')));
    make_moves(&mut cluster, UPPER, &MOVES[..2]);
    cluster.order(UPPER, ChangeKind::Lead(node("d")));
    cluster.commit(UPPER, "quince");
    cut_off_the_founders(&mut cluster);
    backups.into_iter().for_each(|(name, backup)| cluster.start(name, backup));
    accept_the_loss_of_their_disks(&mut cluster);
    cluster.commit(SHARD, REPLAYED);
    cluster.order(SHARD, ChangeKind::Split(prefix('n')));
    cluster.run(20.0);
    assert!(cluster.holds("a", UPPER, REPLAYED), "the script needs a second making");
    let leader = cluster.leader(UPPER);
    for _ in 0..20 {
        cluster.run(1.0);
        assert_eq!(cluster.leader(UPPER), leader, "the alarm moves from node to node");
    }

    cluster.links = None;
    cluster.run(20.0);
    let has_stopped = |name| cluster.processes[name].host.statuses().any(|it| it.has_forked);
    assert!(!has_stopped("d") && !has_stopped("e"), "the first shard has stopped");
    cluster.assert_no_leader_lacks(UPPER, "quince");
    cluster.commit(UPPER, "rhubarb");
    assert!(cluster.is_released(UPPER, "rhubarb"));

    // The directory takes `a` for a silent replica.
    cluster.order(UPPER, ChangeKind::Drop(node("a")));
    cluster.run(10.0);
    assert!(FOUNDERS.iter().all(|name| !cluster.holds(name, UPPER, REPLAYED)), "the second making is left");
}

/// The founders go back to before a split. The source shard has moved away and lost nothing, so it does not replay that split.
#[test]
fn a_restore_that_keeps_the_nodes_of_a_source_shard_leaves_no_range_without_a_replica() {
    let mut cluster = Cluster::form(&NODES);
    let backups = FOUNDERS.map(|name| (name, cluster.image(name)));
    cluster.order(SHARD, ChangeKind::Split(prefix('n')));
    make_moves(&mut cluster, SHARD, &MOVES);
    cluster.commit(UPPER, "quince");
    backups.into_iter().for_each(|(name, backup)| cluster.start(name, backup));
    accept_the_loss_of_their_disks(&mut cluster);
    cluster.assert_serves("berry");
    let is_covered = cluster.processes.values().any(|it| it.host.shard_covering(prefix('q')).is_some());
    known_bug("restore-beside-newer-nodes", "no node has the range", || {
        assert!(is_covered, "no node has the range of the new shard")
    });
}
