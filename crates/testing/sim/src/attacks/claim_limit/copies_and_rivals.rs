//! Nothing fails, but a hostile client sends copies of one payment, or rivals that can never be accepted.

use std::collections::VecDeque;
use std::{iter::repeat_with, time::Duration};

use rayon::prelude::*;
use tollgate_payment::{ClientRequest, Draft, Input};
use tollgate_topology::timeouts::CLAIM_LIMIT;

use super::{TURN, each_seed, now, run, run_with};
use crate::attacks::resolver::{merge, mint, output, unseen_beside};
use crate::attacks::script::{AttackScript, SHARD};
use crate::mix::Mix;
use crate::network::NetworkConditions;

/// Each ticket makes every later Claim and Release of that coin dearer, on every replica.
#[test]
fn copies_of_one_payment_do_not_pile_up_on_its_claim() {
    each_seed(64, |seed| {
        const COPIES: usize = 2000;
        let writes = run(seed, |script| {
            let (near, far) = (mint(script, true), mint(script, false));
            let payment = merge(vec![unseen_beside(far.spend(0)), near.spend(0)]);
            let [node, ..] = script.outsiders::<3>();
            (0..COPIES).for_each(|_| script.ask(node, ClientRequest::Submit(payment.clone())));
            script.wait(Duration::from_secs(1));
            let replicas = script.world.replicas().filter(|(_, it)| it.status.group == SHARD);
            replicas.map(|(_, it)| it.shard.writes).sum::<u64>()
        });
        assert!(writes < 100, "{COPIES} copies put {writes} tickets on one claim");
    });
}

/// Nothing fails. Each rival names an output of a parent that is refused when it is applied, since it spends an output
/// that its own parent does not have. A dry run passes while that parent is queued. The rivals' node started with its
/// clock `lag_s` behind. Returns how long the owner waited.
fn owner_behind_proven_rivals(script: &mut AttackScript, lag_s: i64, per_turn: u64) -> Duration {
    const AGE_TURNS: usize = 180;
    let (near, far) = (mint(script, true), mint(script, false));
    let (near_range, coin) = (script.world.raft_checker.groups[&SHARD].range, near.spend(0));
    let [owners_node, _, rivals_node] = script.outsiders::<3>();
    let server = script.server(rivals_node);
    script.world.crash(server);
    script.world.servers[server].clock_error.jump_s = -lag_s;
    script.world.start(server);
    script.wait(Duration::from_secs(3));

    let own = merge(vec![far.spend(1), coin]);
    let owner_starts = now(script) + Duration::from_secs(4) + script.world.rng.up_to(Duration::from_secs(1));
    let (mut waiting, mut call) = (VecDeque::new(), None);
    while !script.is_accepted(own.id()) && now(script) < owner_starts + 6 * CLAIM_LIMIT {
        let mut mints = repeat_with(|| Draft::mint(script.world.rng.bits(), vec![output(1)]).seal().unwrap());
        let grandparent = mints.find(|it| !near_range.contains(&it.id())).expect("the iterator is endless");
        let parent = merge(vec![Input { coin: grandparent.id().coin(1), ..grandparent.spend(0) }]);
        for nonce in 0..per_turn {
            let rival = Draft {
                nonce,
                ..Draft::repeatable_transfer(vec![far.spend(0), coin, parent.spend(0)], vec![output(3)])
            };
            script.ask(rivals_node, ClientRequest::Submit(rival.seal().expect("the sums agree")));
        }
        script.ask(rivals_node, ClientRequest::Submit(parent));
        waiting.push_back(grandparent);
        if waiting.len() > AGE_TURNS {
            script.ask(rivals_node, ClientRequest::Submit(waiting.pop_front().expect("there are many")));
        }
        if now(script) >= owner_starts && call.is_none_or(|it| !script.world.clients.calls.contains_key(&it))
        {
            call = Some(script.world.call(script.server(owners_node), ClientRequest::Submit(own.clone())));
        }
        script.wait(TURN);
    }
    now(script) - owner_starts
}

#[test]
fn doomed_rivals_cannot_pass_their_dry_runs_and_keep_a_coin() {
    for (lag_s, per_turn) in [(0, 1), (0, 4), (2, 1)] {
        let tune = |mix: &mut Mix| (mix.skew, mix.conditions) = (Duration::ZERO, NetworkConditions::loaded());
        let play = |seed| run_with(seed, tune, |script| owner_behind_proven_rivals(script, lag_s, per_turn));
        let longest = (0..24).into_par_iter().map(play).max().expect("there are seeds");
        assert!(longest <= CLAIM_LIMIT, "doomed rivals kept a coin from its owner for {longest:?}");
    }
}
