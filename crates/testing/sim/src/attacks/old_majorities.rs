//! Attacks in which so many disks go back in time that only the witnesses can show it.
//!
//! The cluster must refuse. It is then given its newest disks again, and must recover with no operator.

use std::time::Duration;

use tollgate_payment::ClientRequest;
use tollgate_topology::{ChangeKind, GroupId, NodeId};

use super::script::{AttackScript, SHARD};

/// Long enough for an idle shard to log the time.
const UNTIL_MARKED: Duration = Duration::from_secs(8);

/// A bare majority accepts a payment, and is rolled back at once, to well before it.
pub fn old_majority(script: &mut AttackScript) {
    let mut nodes = Vec::from_iter(script.membership(SHARD).nodes());
    script.world.rng.shuffle(&mut nodes);
    let (holders, laggards) = nodes.split_at(nodes.len() / 2 + 1);
    // Some holders keep their disks and stay silent.
    let silent = script.world.rng.pick(&[0, 0, 1, holders.len() - 1]);
    let restored = if script.world.rng.chance(0.3) { &nodes[silent..] } else { &holders[silent..] };
    let backups = Vec::from_iter(restored.iter().map(|&node| script.back_up(node)));

    script.pay(holders[0]);
    if script.world.rng.chance(0.5) {
        script.split();
    }
    lengthen_directory_log(script, &nodes);
    script.wait(UNTIL_MARKED);
    for &laggard in laggards {
        script.world.crash(script.server(laggard));
    }
    let payment = script.pay(holders[0]);

    holders.iter().for_each(|&node| script.world.crash(script.server(node)));
    let newest = Vec::from_iter(restored.iter().map(|&node| script.back_up(node)));
    restored.iter().zip(backups).for_each(|(&node, backup)| restore(script, node, backup));
    if script.world.rng.chance(0.3) {
        script.world.archive.down_until = script.world.event_queue.now() + Duration::from_secs(10);
    }
    for &node in &nodes[silent..] {
        script.world.start(script.server(node));
    }
    script.keep_asking_status(&nodes[silent..], payment);
    script.keep_asking_status(&nodes[silent..], payment);

    restored.iter().zip(newest).for_each(|(&node, backup)| restore(script, node, backup));
    nodes.iter().for_each(|&node| script.world.start(script.server(node)));
    script.pay(holders[0]);
}

/// The backups lack only the payment.
pub fn last_second(script: &mut AttackScript) {
    let mut nodes = script.members::<3>();
    script.world.rng.shuffle(&mut nodes);
    let (holders, laggard) = ([nodes[0], nodes[1]], nodes[2]);
    // The directory would otherwise go on with the backups.
    script.silence_directory();
    script.world.crash(script.server(laggard));
    script.pay(holders[0]);
    script.wait(UNTIL_MARKED);
    let backups = holders.map(|node| script.back_up(node));

    let mint = script.new_mint();
    script.ask(holders[0], ClientRequest::Submit(mint.clone()));
    script.wait_for("the answer", |script| script.world.clients.acked.contains(&mint.id()));
    holders.iter().for_each(|&node| script.world.crash(script.server(node)));
    let newest = holders.map(|node| script.back_up(node));
    holders.into_iter().zip(backups).for_each(|(node, backup)| restore(script, node, backup));
    if script.world.rng.chance(0.3) {
        script.world.archive.down_until = script.world.event_queue.now() + Duration::from_secs(10);
    }
    nodes.iter().for_each(|&node| script.world.start(script.server(node)));
    script.keep_asking_status(&nodes, mint.id());
    script.keep_asking_status(&nodes, mint.id());

    holders.into_iter().zip(newest).for_each(|(node, backup)| restore(script, node, backup));
    nodes.iter().for_each(|&node| script.world.start(script.server(node)));
    script.pay(holders[0]);
}

/// The shard moves off its founders. Two of them come back where they can reach only each other. One
/// was down throughout, and the other is on an old disk. One witness has lost its marks too.
pub fn marked_revival(script: &mut AttackScript) {
    let (former, present) = (script.members::<3>(), script.outsiders::<3>());
    let [leader, holder, absent] = former;
    script.pay(leader);
    script.wait(UNTIL_MARKED);
    script.world.crash(script.server(absent));
    let backup = script.back_up(holder);
    former.into_iter().zip(present).rev().for_each(|(from, to)| script.move_replicas(from, to));
    let payment = script.pay(present[0]);
    script.wait(UNTIL_MARKED);

    let newest = script.back_up(holder);
    restore(script, holder, backup);
    script.wait(Duration::from_secs(1));
    script.lose_marks();
    script.link_only(&[(holder, absent)]);
    for node in [holder, absent] {
        script.world.start(script.server(node));
    }
    script.keep_asking_status(&[holder, absent], payment);
    script.keep_asking_status(&[holder, absent], payment);

    restore(script, holder, newest);
    script.world.start(script.server(holder));
}

/// A group whose log has not moved has nothing to show that it has gone back, nor anything to lose.
fn lengthen_directory_log(script: &mut AttackScript, nodes: &[NodeId]) {
    let (group, applied) = (GroupId::DIRECTORY, script.applied(GroupId::DIRECTORY));
    let hand_over = |script: &mut AttackScript| {
        let successor = script.world.rng.pick(nodes);
        script.world.order(group, ChangeKind::Lead(successor));
    };
    script.repeat("an entry in the directory", hand_over, |script| script.applied(group) > applied);
}

/// Unlike [`AttackScript::roll_back`], this does not ask whether the groups can bear it.
fn restore(script: &mut AttackScript, node: NodeId, backup: usize) {
    let number = script.server(node);
    script.world.crash(number);
    script.world.copied.insert(number);
    let server = &mut script.world.servers[number];
    let (image, view) = server.backups[backup].clone();
    server.drive.borrow_mut().restore(image);
    server.view = view;
}
