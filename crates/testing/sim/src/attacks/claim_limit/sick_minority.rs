//! A minority of each shard has broken links or a bad disk, for good.

use std::time::Duration;

use rayon::prelude::*;
use tollgate_payment::ClientRequest;
use tollgate_topology::timeouts::CLAIM_LIMIT;
use tollgate_topology::{ChangeKind, NodeId};

use super::{TURN, abandon_a_claim, claims, coins, expect_claims_to_end, leader, now, run};
use crate::attacks::resolver::{merge, unseen_beside};
use crate::attacks::script::{AttackScript, SHARD};
use crate::network::Cut;
use crate::server::SimInput;

/// The leader of the claim's shard keeps its followers, and they can reach the payment's home.
#[test]
fn a_claim_ends_although_its_leader_cannot_reach_the_home() {
    let play = |script: &mut AttackScript| {
        let [first, follower, _] = script.members();
        abandon_a_claim(script, follower);
        script.world.cuts.push(Cut { from: vec![first], to: script.outsiders::<3>().to_vec(), only: None });
        expect_claims_to_end(script, |script| assert_eq!(leader(script, SHARD), Some(first)));
    };
    (0..4).for_each(|seed| run(seed, play));
}

/// What a node of the minority suffers from, for as long as the test lasts.
#[derive(Debug)]
struct Ailment {
    node: NodeId,
    /// It cannot send to these, and cannot hear from those.
    cut: [Vec<NodeId>; 2],
    sync: Duration,
}

/// One replica of each shard has broken links or a bad disk, and is never repaired. The others are quick, and all reach
/// each other. Meanwhile a shard may be moved or split. Returns how long the claims lasted of payments sent before.
fn claims_beside_a_sick_minority(script: &mut AttackScript) -> (Duration, String) {
    let mut shards = Vec::from_iter(script.world.shards().map(|(id, _)| id));
    for shard in shards.clone() {
        shards.push(script.split_shard(shard));
    }
    let (mut coins, nodes) = (coins(script, 400), script.world.nodes());
    let teams = [script.members::<3>(), script.outsiders::<3>()];
    let rng = &mut script.world.rng;
    // The first of a team leads its shards.
    let sick = teams.map(|team| team[rng.pick(&[0, 0, 0, 1])]);
    let ailments = sick.map(|node| {
        let (share, is_mutual) = (rng.pick(&[0.0, 0.2, 0.5]), rng.chance(0.5));
        let mut some = || Vec::from_iter(nodes.iter().copied().filter(|&it| it != node && rng.chance(share)));
        let unreached = some();
        let unheard = if is_mutual { unreached.clone() } else { some() };
        let sync = Duration::from_millis(rng.pick(&[0, 0, 0, 1200, 4000, 1_000_000]));
        Ailment { node, cut: [unreached, unheard], sync }
    });
    let shard = rng.pick(&shards);
    let (range, members) = (script.world.raft_checker.groups[&shard].range, script.membership(shard).clone());
    let rng = &mut script.world.rng;
    let to = rng.pick(&Vec::from_iter(
        nodes.iter().copied().filter(|it| !sick.contains(it) && members.on(*it).is_none()),
    ));
    let from = Some(rng.pick(&members.members).id.node);
    let changes = [None, Some(ChangeKind::Split(range.last - 9)), Some(ChangeKind::Move { from, to })];
    let (change, change_turn) = (rng.pick(&changes), rng.number(40..=55));

    for turn in 0..60 {
        let rng = &mut script.world.rng;
        let mut inputs = coins.split_off(coins.len() - 3);
        if rng.chance(0.3) {
            inputs[0] = unseen_beside(inputs[0]);
        }
        let node = rng.pick(&nodes);
        script.ask(node, ClientRequest::Submit(merge(inputs)));
        if let Some(change) = change.filter(|_| turn == change_turn) {
            script.world.order(shard, change);
        }
        for Ailment { node, cut: [unreached, unheard], sync } in ailments.iter().filter(|_| turn == 50) {
            script.world.cuts.push(Cut { from: vec![*node], to: unreached.clone(), only: None });
            script.world.cuts.push(Cut { from: unheard.clone(), to: vec![*node], only: None });
            let server = script.server(*node);
            script.world.servers[server].sync_delay = *sync;
        }
        script.wait(TURN / 5);
    }
    let (began, mut last_claim) = (now(script), now(script));
    while now(script) < (last_claim + CLAIM_LIMIT).min(began + 4 * CLAIM_LIMIT) {
        for Ailment { node, sync, .. } in &ailments {
            // A node states the age of a sync that has not ended, after the median of five quarters of a second.
            let slowness = (now(script) - began).saturating_sub(50 * TURN).min(*sync);
            script.world.feed_all(script.server(*node), || SimInput::Slowness(slowness.into()));
        }
        script.wait(10 * TURN);
        if !claims(script).is_empty() {
            last_claim = now(script);
        }
    }
    let leaders = Vec::from_iter(script.world.shards().map(|(id, _)| (id, leader(script, id))));
    (last_claim - began, format!("{ailments:?}, {change:?} of {shard}; leaders {leaders:?}"))
}

#[test]
fn claims_end_whatever_ails_a_minority() {
    (0..200).into_par_iter().for_each(|seed| {
        let (took, faults) = run(seed, claims_beside_a_sick_minority);
        assert!(took <= CLAIM_LIMIT, "with seed {seed}, a claim lasted {took:?} beside {faults}");
    });
}
