//! Ordinary faults, through which a shard must go on paying by itself.

use std::time::Duration;

use tollgate_payment::ClientRequest;
use tollgate_topology::{ChangeKind, NodeId};

use crate::attacks::script::{AttackScript, MOMENT, SHARD};

fn shuffled_members(script: &mut AttackScript) -> [NodeId; 3] {
    let mut nodes = script.members();
    script.world.rng.shuffle(&mut nodes);
    nodes
}

pub fn reboots_in_outage(script: &mut AttackScript) {
    script.stop_archive();
    for node in shuffled_members(script) {
        script.restart(node);
        script.expect_service(node);
    }
}

pub fn restarts_in_outage(script: &mut AttackScript) {
    let nodes = shuffled_members(script);
    script.stop_archive();
    script.pay(nodes[0]);
    nodes.into_iter().for_each(|node| script.restart(node));
    script.expect_service(nodes[0]);
}

pub fn overwritten_in_outage(script: &mut AttackScript) {
    let [leader, holder, other] = script.members();
    script.stop_archive();
    script.silence_directory();
    script.link_only(&[(leader, holder)]);
    let (mint, unsynced) = (script.new_mint(), script.back_up(leader));
    script.stall_log(leader, script.world.event_queue.now() + 2 * MOMENT);
    script.ask(leader, ClientRequest::Submit(mint.clone()));
    script.wait(MOMENT);

    script.link_only(&[(leader, other)]);
    script.roll_back(leader, unsynced);
    script.expect_service(other);
    script.heal();
    script.crash(leader);
    script.expect_service(holder);
    assert!(!script.is_accepted(mint.id()), "the entry must have been overwritten");
}

pub fn power_cut(script: &mut AttackScript) {
    let nodes = shuffled_members(script);
    script.pay(nodes[0]);
    // The witnesses must read the archive before they count, and some seeds draw one that takes seconds.
    script.world.mix.archive_delay = script.world.mix.archive_delay.min(MOMENT);
    (0..3).for_each(|witness| script.world.crash_witness_for(witness, Duration::ZERO));
    nodes.into_iter().for_each(|node| script.restart(node));
    script.expect_service(nodes[0]);
}

pub fn zone_and_archive(script: &mut AttackScript) {
    let [dead, restarted, other] = shuffled_members(script);
    script.stop_archive();
    script.crash(dead);
    script.world.crash_witness(0);
    script.expect_service(other);
    script.restart(restarted);
    script.expect_service(other);
}

pub fn empty_disk_and_restart(script: &mut AttackScript) {
    let [emptied, restarted, other] = shuffled_members(script);
    let server = script.server(emptied);
    script.pay(other);
    script.crash(emptied);
    script.world.lose_disk(server, false);
    script.world.join(server);
    script.restart(restarted);
    script.expect_service(other);
}

pub fn changes_in_outage(script: &mut AttackScript) {
    let ([leaving, second, third], [newcomer, ..]) = (script.members(), script.outsiders::<3>());
    script.stop_archive();
    for successor in [second, third] {
        script.world.order(SHARD, ChangeKind::Lead(successor));
        script.expect_service(newcomer);
    }
    let new_shard = script.split();
    script.expect_service_of(new_shard, newcomer);
    script.move_replicas(leaving, newcomer);
    script.crash(third);
    [SHARD, new_shard].into_iter().for_each(|shard| script.expect_service_of(shard, second));
}
