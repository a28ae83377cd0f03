//! The directory and the nodes' views have taken a revived shard's membership, since its version is the higher one.

use tollgate_topology::{ChangeKind, Membership, era};

use crate::cluster::*;
use crate::old_disks::{meet_after_moves, restart_true_replicas, revive};

const TRUE_NODES: [&str; 3] = ["d", "e", "f"];

/// Switches the revived side off, and restarts the true replicas with its membership, which this returns.
fn restart_under_the_revived_route(cluster: &mut Cluster) -> Membership {
    let revived = cluster.status("a").route.unwrap().membership;
    restart_true_replicas(cluster);
    TRUE_NODES.into_iter().for_each(|name| cluster.at(name).host.learn_membership(SHARD, &revived));
    cluster.run(10.0);
    revived
}

fn choose(cluster: &mut Cluster, names: &[&'static str]) {
    names.iter().for_each(|name| drop(cluster.at(name).take(Input::AcceptLossOf(SHARD))));
}

/// Routes follow the true side again, so that the next start needs no operator.
fn assert_serves_for_good(mut cluster: Cluster, revived: &Membership) {
    cluster.assert_serves("berry");
    cluster.assert_no_leader_lacks(SHARD, "apple");
    assert!(cluster.status("d").route.unwrap().membership.is_newer_than(revived));
    restart_true_replicas(&mut cluster);
    TRUE_NODES.into_iter().for_each(|name| cluster.at(name).host.learn_membership(SHARD, revived));
    cluster.assert_serves("cherry");
}

#[test]
fn true_replicas_serve_again_though_their_views_have_the_revived_members() {
    let mut cluster = meet_after_moves(4);
    let revived = restart_under_the_revived_route(&mut cluster);
    choose(&mut cluster, &TRUE_NODES);
    assert_serves_for_good(cluster, &revived);
}

#[test]
fn a_true_replica_that_is_chosen_after_its_partners_begins_no_second_era() {
    let mut cluster = meet_after_moves(4);
    let revived = restart_under_the_revived_route(&mut cluster);
    let [first, second, last] = TRUE_NODES;
    choose(&mut cluster, &[first, second]);
    cluster.assert_serves("avocado");
    let route = cluster.status(first).route.unwrap();
    cluster.at(last).host.learn_membership(SHARD, &route.membership);
    choose(&mut cluster, &[last]);
    cluster.assert_serves("almond");
    assert_eq!(era(cluster.status(last).applied_term), era(route.term), "the loss is accepted twice");
    assert_serves_for_good(cluster, &revived);
}

/// No mark is given up, and such a membership could be a later one of the true replicas' own.
#[test]
fn true_replicas_serve_again_after_the_revived_shard_has_replaced_all_its_members_and_its_marks_are_lost() {
    let mut cluster = revive();
    TRUE_NODES.into_iter().for_each(|name| cluster.at(name).is_paused = true);
    for [from, to] in [["c", "g"], ["b", "c"], ["a", "b"], ["g", "a"], ["c", "g"], ["b", "c"]] {
        cluster.order(SHARD, ChangeKind::Move { from: Some(node(from)), to: node(to) });
    }
    cluster.processes.values_mut().for_each(|it| it.is_paused = false);
    cluster.links = None;
    cluster.run(20.0);
    cluster.archive.clear();
    let revived = restart_under_the_revived_route(&mut cluster);
    for name in TRUE_NODES {
        choose(&mut cluster, &[name]);
        cluster.run(2.0);
    }
    assert_serves_for_good(cluster, &revived);
}

/// An operator who accepts the loss of a whole disk has other shards in mind, and the other side may be serving.
#[test]
fn an_accepted_loss_that_does_not_name_the_shard_chooses_no_side() {
    let mut cluster = meet_after_moves(4);
    restart_under_the_revived_route(&mut cluster);
    TRUE_NODES.into_iter().for_each(|name| drop(cluster.at(name).take(Input::AcceptLoss)));
    cluster.run(20.0);
    assert!(TRUE_NODES.into_iter().all(|name| cluster.status(name).has_forked));
}

#[test]
fn one_replica_that_is_chosen_beside_a_serving_shard_does_not_disturb_it() {
    let mut cluster = meet_after_moves(2);
    cluster.assert_serves("berry");
    let present = cluster.status("d").route.unwrap().membership;
    cluster.restart("a");
    cluster.at("a").host.learn_membership(SHARD, &present);
    choose(&mut cluster, &["a"]);
    cluster.run(20.0);
    cluster.assert_serves("cherry");
    cluster.assert_no_leader_lacks(SHARD, "berry");
    assert!(cluster.status("a").has_forked);
}
