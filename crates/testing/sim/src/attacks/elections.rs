//! Attacks on a group's ability to elect a leader, and to keep a majority that knows its members.

use std::time::Duration;

use tollgate_lane::Phase;
use tollgate_payment::ClientRequest;
use tollgate_topology::{ChangeKind, GroupId, NodeId};

use super::script::{AttackScript, MOMENT, SHARD};
use crate::network::{Cut, Packet};

/// Enough for a few rounds of an election, and well within a claim's 10 s.
const ELECTION_LIMIT: Duration = Duration::from_secs(6);

/// The election is over, so nobody can take the first vote back. No log shows that it was won, so no fence stops the
/// second candidate. Only the voter's abstention does.
pub fn forgotten_win(script: &mut AttackScript) {
    let [one, other, second] = script.members();
    script.silence_directory();
    script.link_only(&[]);
    script.wait(Duration::from_secs(3));
    let backups = [one, other].map(|node| script.back_up(node));
    script.link_only(&[(one, other)]);
    script.wait_for("the first winner", |script| script.has_won(one) || script.has_won(other));
    let (first, voter, backup) =
        if script.has_won(one) { (one, other, backups[1]) } else { (other, one, backups[0]) };
    script.link_only(&[]);
    script.stall_log(first, script.world.event_queue.now() + 2 * MOMENT);
    script.wait(MOMENT);

    // The crash usually takes the winner's first entry. It cannot rejoin without the second candidate, but it answers.
    script.world.crash(script.server(first));
    script.roll_back(voter, backup);
    script.world.start(script.server(first));
    script.link_only(&[(voter, first), (voter, second)]);
    script.wait_for("the rejoin", |script| script.has_joined(voter));

    // The voter must not stand first, since that would begin a new term.
    script.link_only(&[]);
    script.slow_down(voter);
    script.wait(MOMENT);
    script.link_only(&[(voter, second)]);
    script.wait(Duration::from_secs(3));
    script.restore_pace(voter);
}

/// If the removal were proposed, the voter to be removed would commit it, and the one that is cut off would never
/// hear of it. A shard once forked after that, when two other members came back on old disks.
pub fn unheard_voter(script: &mut AttackScript) {
    script.silence_directory();
    let [leader, _, cut_off, unheard] = shrink_to_four_voters(script);
    script.cut_one_way(unheard, leader);
    script.wait(Duration::from_secs(2));

    script.world.cuts.extend(script.world.around(vec![cut_off], Some(SHARD)));
    script.wait(MOMENT);
    script.world.order(SHARD, ChangeKind::Drop(unheard));
    script.wait(MOMENT);
    script.world.cuts.retain(|cut| cut.only.is_some());
    script.wait(Duration::from_secs(2));
    assert!(script.membership(SHARD).on(unheard).is_some(), "{unheard} committed its own removal");
}

/// Two survivors are a majority of the three new voters, but not of the four old ones. The directory has told the
/// removed voter, which has deleted its replica and so cannot vote.
pub fn unannounced_removal(script: &mut AttackScript) {
    let [leader, one, other, removed] = shrink_to_four_voters(script);
    script.world.cuts.extend(script.world.around(vec![removed], Some(SHARD)));
    script.wait(Duration::from_secs(2));
    let drops = |script: &AttackScript| script.world.steps_taken["move: a voter dropped"];
    let before = drops(script);
    script.repeat(
        "the removal",
        |script| script.world.order(SHARD, ChangeKind::Drop(removed)),
        |script| drops(script) > before,
    );
    script.world.cuts.push(Cut { from: vec![leader], to: vec![one, other], only: Some(SHARD) });
    // Nor may the survivors' requests for votes reach the leader, which would tell them.
    script.wait_for("its commit", |script| script.membership(SHARD).on(removed).is_none());
    script.world.cuts.push(script.world.silence(SHARD));
    script.wait_for("the tombstone", |script| {
        !script.world.replicas().any(|(node, it)| node == removed && it.status.group == SHARD)
    });

    script.world.crash(script.server(leader));
    script.world.cuts.clear();
    script.expect_within(ELECTION_LIMIT, "the election", |script| script.has_leader(SHARD));
}

/// The shard's replicas are ticked first, so they would use up a rate limit that all groups shared.
pub fn lost_hellos(script: &mut AttackScript) {
    script.world.cuts.push(script.world.silence(SHARD));
    let servers = script.members::<3>().map(|node| script.server(node));
    servers.into_iter().for_each(|server| script.world.crash(server));
    servers.into_iter().for_each(|server| script.world.start(server));
    // After a second they would start without their partners.
    script.expect_within(5 * MOMENT, "hearing the partners", |script| {
        let mut replicas = script.world.replicas().filter(|(_, it)| it.status.group == GroupId::DIRECTORY);
        replicas.all(|(_, it)| !matches!(it.status.phase, Phase::Starting))
    });
    script.expect_within(ELECTION_LIMIT - 5 * MOMENT, "the directory's election", |script| {
        script.has_leader(GroupId::DIRECTORY)
    });
}

/// No newer heartbeat has overtaken this one, so only the former leader's request for a vote can show that it is stale.
pub fn deposed_leader(script: &mut AttackScript) {
    let [leader, follower, _] = script.members();
    script.link_only(&[]);
    let heartbeats = record_heartbeats(script, leader, follower);
    script.wait_for("the leader to step down", |script| !script.leads(leader));

    script.deliver(heartbeats.clone());
    script.link_only(&[(leader, follower)]);
    expect_an_election_despite(script, &heartbeats);
}

pub fn late_heartbeats(script: &mut AttackScript) {
    let [leader, follower, _] = script.members();
    let heartbeats = record_heartbeats(script, leader, follower);
    script.wait(Duration::from_secs(1));
    script.world.crash(script.server(leader));
    expect_an_election_despite(script, &heartbeats);
}

/// The followers last hear the leader at different moments and may have different logs, but one timeout must be enough.
pub fn quick_failover(script: &mut AttackScript) {
    let [leader, follower, other] = script.members();
    script.pay(leader);
    let mint = script.new_mint();
    script.ask(leader, ClientRequest::Submit(mint));
    let (unheard, wait) =
        (script.world.rng.pick(&[leader, follower, other]), script.world.rng.millis(0.1..=100.0));
    script.cut_one_way(leader, unheard);
    script.wait(wait);
    script.world.crash(script.server(leader));
    script.expect_within(Duration::from_secs(1), "the election", |script| script.has_leader(SHARD));
}

/// A vote waits for the candidate's sync and then for the voter's. Either disk may be the slow one, or both.
pub fn slow_election(script: &mut AttackScript) {
    let [leader, one, other] = script.members();
    let delays_ms = script.world.rng.pick(&[[400, 400], [600, 600], [0, 1200], [1200, 0]]);
    script.world.crash(script.server(leader));
    for (node, delay_ms) in [one, other].into_iter().zip(delays_ms) {
        script.world.delay_syncs(script.server(node), Duration::from_millis(delay_ms));
    }
    script
        .expect_within(ELECTION_LIMIT, "the election", |script| script.has_won(one) || script.has_won(other));
    [one, other].into_iter().for_each(|node| script.world.delay_syncs(script.server(node), Duration::ZERO));
}

/// Removes one of five voters, since only with an even number of voters does a removal lower the size of a majority.
/// The leader is first in the result.
fn shrink_to_four_voters(script: &mut AttackScript) -> [NodeId; 4] {
    let [voters @ .., dead] = script.members::<5>();
    script.destroy(dead);
    script.order(SHARD, ChangeKind::Drop(dead), |members| members.on(dead).is_none());
    voters
}

fn record_heartbeats(script: &mut AttackScript, leader: NodeId, follower: NodeId) -> Vec<Packet> {
    script.tap(&[leader], follower);
    script.wait(MOMENT);
    let heartbeats = script.untap();
    assert!(!heartbeats.is_empty(), "the leader must have sent a heartbeat");
    heartbeats
}

/// Delivers copies of the heartbeats more often than the follower's election timeout, until there is a leader.
fn expect_an_election_despite(script: &mut AttackScript, heartbeats: &[Packet]) {
    let deadline = script.world.event_queue.now() + ELECTION_LIMIT;
    while !script.has_leader(SHARD) {
        assert!(script.world.event_queue.now() < deadline, "late heartbeats held off the election");
        script.deliver(heartbeats.to_vec());
        script.wait(2 * MOMENT);
    }
}
