//! One link between two sound nodes stays cut.

use std::time::Duration;

use tollgate_directory::DirectoryCommand;
use tollgate_known_bug::known_bug;
use tollgate_lane::Phase;
use tollgate_topology::{GroupId, NodeId, OwnSlowness, Slowness};

use super::Attack;
use super::script::AttackScript;
use crate::mix::Mix;
use crate::server::SimInput;
use crate::world::World;

/// Servers 0 to 2 share their zones with 3 to 5, and server 0 leads the directory.
fn with_six_nodes(replicas_per_node: u32, play: impl FnOnce(&mut AttackScript, Vec<NodeId>)) {
    let mut world = World::new(0, |rng| {
        let mut mix = Mix { zones: 3, ..Attack::SlowRivals.mix(rng) };
        (mix.settings.grace_s, mix.settings.balancing) = (8, true);
        mix.settings.replicas_per_node = Some(replicas_per_node);
        mix
    });
    let mut script = AttackScript::set(&mut world);
    let nodes = script.world.nodes();
    assert!(led_by(&script, nodes[0]).contains(&GroupId::DIRECTORY));
    play(&mut script, nodes);
}

fn led_by(script: &AttackScript, node: NodeId) -> Vec<GroupId> {
    let statuses = script.world.replicas().filter(|it| it.0 == node).map(|it| it.1.status);
    statuses.filter(|it| it.phase == Phase::Leading).map(|it| it.group).collect()
}

fn cut_link(script: &mut AttackScript, one: NodeId, other: NodeId) {
    script.cut_one_way(one, other);
    script.cut_one_way(other, one);
}

fn expect_all_to_move(script: &mut AttackScript, from: NodeId, to: NodeId) {
    script.expect_within(Duration::from_secs(60), "the moves", |script| {
        let mut groups = script.world.raft_checker.groups.values();
        groups.all(|it| it.membership.on(from).is_none() && it.membership.on(to).is_some())
    });
}

#[test]
fn replicas_are_rebuilt_on_a_node_that_is_cut_from_the_directorys_leader() {
    // One of the two shares shards with the leader, and the other none.
    for (cut, dead) in [(1, 4), (4, 1)] {
        with_six_nodes(3, |script, nodes| {
            cut_link(script, nodes[0], nodes[cut]);
            script.crash(nodes[dead]);
            expect_all_to_move(script, nodes[dead], nodes[cut]);
        });
    }
}

#[test]
fn they_are_rebuilt_there_even_if_it_is_too_slow_to_lead() {
    with_six_nodes(3, |script, nodes| {
        for (server, &node) in nodes.iter().enumerate() {
            let us = Slowness(if node == nodes[1] { 40_000 } else { 2_000 });
            let slowness = OwnSlowness::steady(us);
            script.world.feed_all(server, || SimInput::Slowness(slowness));
        }
        script.wait_for("the handovers", |script| led_by(script, nodes[1]).is_empty());
        cut_link(script, nodes[0], nodes[1]);
        script.crash(nodes[4]);
        expect_all_to_move(script, nodes[4], nodes[1]);
    });
}

#[test]
fn they_are_rebuilt_there_even_if_that_leader_leads_all_its_groups() {
    with_six_nodes(1, |script, nodes| {
        let (led, groups) = (led_by(script, nodes[0]), &script.world.raft_checker.groups);
        assert!(groups.iter().all(|(id, it)| it.membership.on(nodes[1]).is_none() || led.contains(id)));
        cut_link(script, nodes[0], nodes[1]);
        script.crash(nodes[4]);
        expect_all_to_move(script, nodes[4], nodes[1]);
    });
}

#[test]
fn a_node_keeps_its_replicas_though_that_leader_leads_them_all() {
    with_six_nodes(1, |script, nodes| {
        cut_link(script, nodes[0], nodes[1]);
        script.wait(Duration::from_secs(20));
        let keeps_it = script.membership(GroupId::DIRECTORY).on(nodes[1]).is_some();
        known_bug("cut-node-with-one-leader", "given up", || assert!(keeps_it, "a live node was given up"));
    });
}

#[test]
fn a_node_is_drained_though_a_leader_is_cut_from_its_successor() {
    for (leader, drained, successor) in [(1, 2, 5), (2, 1, 4), (4, 5, 2), (5, 4, 1)] {
        with_six_nodes(3, |script, nodes| {
            assert!(!led_by(script, nodes[leader]).is_empty());
            cut_link(script, nodes[leader], nodes[successor]);
            script.world.command(0, DirectoryCommand::Drain(nodes[drained]));
            expect_all_to_move(script, nodes[drained], nodes[successor]);
        });
    }
}
