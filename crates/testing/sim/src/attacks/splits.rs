//! Followers that learn of a split late, or never.

use std::time::Duration;

use tollgate_lane::Phase;
use tollgate_topology::{ChangeKind, GroupId, NodeId};

use super::script::{AttackScript, MOMENT, SHARD};
use crate::network::Cut;

/// The follower gets past the split by a snapshot of the source shard. No process restarts, so no data can have been
/// lost, and the new shard must elect a leader.
pub fn leapt_split(script: &mut AttackScript) {
    let (members @ [leader, doomed, laggard], outsiders) = (script.members(), script.outsiders::<3>());
    for (from, to) in members.into_iter().zip(outsiders) {
        script
            .order(GroupId::DIRECTORY, ChangeKind::Move { from: Some(from), to }, |it| it.on(from).is_none());
    }
    script.world.cuts.extend(script.world.around(vec![laggard], None));
    script.wait(Duration::from_secs(2));
    let new_shard = script.split();
    (0..20).for_each(|_| _ = script.pay(leader));
    script.wait(Duration::from_secs(5));
    script.destroy(doomed);
    script.world.cuts.clear();
    script.wait(Duration::from_secs(120));
    let replicas = script.world.replicas().filter(|(_, it)| it.status.group == new_shard);
    let phases: Vec<_> = replicas.map(|(node, it)| (node, it.status.phase)).collect();
    let is_led = phases.iter().any(|(_, phase)| *phase == Phase::Leading);
    assert!(is_led, "the new shard has no leader after 120 s, though nobody restarted: {phases:?}");
}

/// The follower refuses the new shard's entries while its replica is uninitialized. Once it has applied the split, it
/// must be sent those entries, and not be left to wait for a snapshot.
pub fn late_birth(script: &mut AttackScript) {
    let [leader, _, laggard] = script.members();
    (0..60).for_each(|_| _ = script.pay(leader));
    script.wait(MOMENT);
    script.world.cuts.push(Cut { from: vec![leader], to: vec![laggard], only: Some(SHARD) });
    let new_shard = script.split();
    script.wait(2 * MOMENT);
    script.world.cuts.clear();
    script.wait(3 * MOMENT);
    assert_eq!(
        applied_on(script, laggard, new_shard),
        Some(script.applied(new_shard)),
        "the follower is behind"
    );
    assert!(!script.has_reached("snapshot: initialized a replica"), "the follower fetched a snapshot");
}

fn applied_on(script: &AttackScript, node: NodeId, group: GroupId) -> Option<u64> {
    let replica = script.world.replicas().find(|(on, it)| *on == node && it.status.group == group);
    replica.map(|(_, it)| it.status.applied)
}

/// The replica vanishes with the write that holds its vote, and must not help a second leader to commit.
pub fn torn_creation(script: &mut AttackScript) {
    let [leader, holder, voter] = script.members();
    script.world.clients.paused = true;
    script.silence_directory();
    script.link_only(&[(leader, holder)]);
    let at = script.world.raft_checker.groups[&SHARD].range.last / 2;
    let new_shard = SHARD.new_shard_at(at);
    let on = |script: &AttackScript, node| {
        let mut statuses = script.world.servers[script.server(node)].lanes().flat_map(|lane| lane.statuses());
        statuses.find(|status| status.group == new_shard)
    };
    let route = |script: &AttackScript| on(script, leader).and_then(|status| status.route);
    script.world.order(SHARD, ChangeKind::Split(at));
    script.wait_for("the split", |script| route(script).is_some());
    let term = route(script).expect("it has split").term;
    script.wait_for("the pre-vote", |script| route(script).is_some_and(|it| it.term > term));

    script.world.cuts.push(script.world.silence(SHARD));
    script.link_only(&[(leader, voter)]);
    script.wait_for("the vote", |script| route(script).is_some_and(|it| it.leader == Some(leader)));
    script.link_only(&[]);
    let server = script.server(voter);
    assert!(script.world.raft_checker.try_to_lose_data(voter), "only one disk is harmed");
    script.world.crash(server);
    script.world.lose_synced_write(server);
    script.world.start(server);
    assert!(on(script, voter).is_some(), "a replica that has voted vanished with a torn write");
}

/// The source shard keeps its members while the split is open, so a leader that cannot close it prevents its repair.
pub fn unclosed_split(script: &mut AttackScript) {
    let [leader, _, unheard, laggard, dead] = script.members();
    let at = script.world.raft_checker.groups[&SHARD].range.last / 2;
    let new_shard = SHARD.new_shard_at(at);
    script.silence_directory();
    script.world.cuts.push(script.world.silence(new_shard));
    script.world.cuts.extend(script.world.around(vec![laggard], None));
    script.wait(Duration::from_secs(2));
    script.pay(leader);
    script.repeat(
        "the split",
        |script| script.world.order(SHARD, ChangeKind::Split(at)),
        |script| script.has_reached("split: applied"),
    );
    script.wait(Duration::from_secs(3));

    // After a restart, the follower cannot know that it never held a replica of the new shard.
    let server = script.server(laggard);
    script.world.crash(server);
    script.world.start(server);
    script.world.cuts.retain(|cut| cut.only.is_some());
    script.repeat(
        "the transfer",
        |script| script.world.order(SHARD, ChangeKind::Lead(laggard)),
        |script| script.leads(laggard),
    );
    assert!(script.has_reached("snapshot: replaced a state"), "the follower must have skipped the split");

    script.destroy(dead);
    script.world.cuts.retain(|cut| cut.only != Some(new_shard));
    // If all three others answered, the follower would rejoin the new shard without the dead voter.
    script.world.cuts.push(Cut { from: vec![unheard], to: vec![laggard], only: Some(new_shard) });
    script.wait_for("the new shard's leader", |script| script.has_leader(new_shard));
    script.order(SHARD, ChangeKind::Drop(dead), |members| members.on(dead).is_none());
}

#[test]
fn a_shard_that_has_just_been_split_off_has_lost_no_entry() {
    use crate::mix::{Forgetful, Mix};

    let mix = |rng: &mut _| Mix { forgetful: Forgetful::AnyReplicas, ..super::Attack::LateBirth.mix(rng) };
    let mut world = crate::world::World::new(0, mix);
    let mut script = AttackScript::set(&mut world);
    // The checker suspects only shards in which most disks may have forgotten something.
    for member in script.members::<3>() {
        script.world.raft_checker.try_to_lose_data(member);
        let server = script.server(member);
        for lane in &mut script.world.servers[server].process.as_mut().unwrap().threads {
            // So the new shard gets no checkpoint yet.
            lane.disk_busy_until[crate::DiskQueue::Bulk as usize] = Duration::from_secs(600);
        }
    }
    let at = script.world.raft_checker.groups[&SHARD].range.last / 2;
    let new_shard = SHARD.new_shard_at(at);
    script.repeat(
        "a split",
        |script| script.world.order(SHARD, ChangeKind::Split(at)),
        |script| {
            let mut groups = script.world.raft_checker.groups.keys();
            assert_eq!(groups.find_map(|&it| script.world.excuse_of(it)), None);
            script.has_leader(new_shard)
        },
    );
}

#[test]
fn what_a_source_logs_after_a_split_is_no_entry_of_the_new_shard() {
    let mut world = crate::world::World::new(0, |rng| super::Attack::LateBirth.mix(rng));
    let mut script = AttackScript::set(&mut world);
    let new_shard = script.split();
    let [member, ..] = script.members::<3>();
    let server = script.server(member);
    for lane in &mut script.world.servers[server].process.as_mut().unwrap().threads {
        // So no checkpoint covers the entry.
        lane.disk_busy_until[crate::DiskQueue::Bulk as usize] = Duration::from_secs(600);
    }
    for _ in 0..5 {
        let payment = script.pay_on(SHARD, member);
        script.wait_for("a payment", |script| script.is_accepted(payment));
    }
    let marks = script.world.witnesses.iter().filter_map(|it| it.mark(SHARD));
    let mark = marks.max_by_key(|it| it.number()).unwrap().clone();
    script.wait_for("the entry", |script| script.world.has_marked_entry(server, SHARD, &mark));
    assert!(!script.world.has_marked_entry(server, new_shard, &mark));
}
