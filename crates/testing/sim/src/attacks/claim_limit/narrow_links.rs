//! The links between nodes carry less than the clients ask for.

use std::collections::VecDeque;
use std::time::Duration;

use rayon::prelude::*;
use tollgate_payment::{ClientRequest, Payment};
use tollgate_topology::timeouts::{CLAIM_LIMIT, REQUEST_DEADLINE};

use super::{ClaimAges, TURN, coins, leader, now, run};
use crate::attacks::resolver::merge;
use crate::attacks::script::{AttackScript, SHARD};
use crate::network::NarrowLinks;

const SURGE: Duration = Duration::from_secs(10);
const PAYMENTS_PER_TURN: usize = 10;

/// Each client sends its payment again every three seconds, until it is accepted. Nothing fails, unless a leader is to die
/// after some time. The limit on claims then starts anew. Returns the longest claim.
fn surge(script: &mut AttackScript, mut death: Option<Duration>) -> Duration {
    let mut coins = coins(script, 2 * PAYMENTS_PER_TURN * SURGE.div_duration_f32(TURN) as usize);
    script.world.narrow_links = Some(NarrowLinks::new(20_000));
    let (began, mut ages) = (now(script), ClaimAges::default());
    let mut longest = Duration::ZERO;
    let mut due = VecDeque::<(Duration, Payment)>::new();
    while now(script) < began + 4 * SURGE {
        let time = now(script);
        if death.take_if(|after| began + *after <= time).is_some() {
            script.world.crash(script.server(leader(script, SHARD).expect("nothing has failed yet")));
            ages = ClaimAges::default();
        }
        let fresh = coins.split_off(coins.len().saturating_sub(2 * PAYMENTS_PER_TURN));
        fresh.chunks_exact(2).for_each(|inputs| due.push_front((time, merge(inputs.to_vec()))));
        while let Some((_, payment)) = due.pop_front_if(|(at, _)| *at <= time) {
            if !script.is_accepted(payment.id()) {
                let server = script.world.any_running().expect("most nodes run");
                script.world.call(server, ClientRequest::Submit(payment.clone()));
                due.push_back((time + REQUEST_DEADLINE, payment));
            }
        }
        longest = ages.update(script).map(|(_, since)| time - since).fold(longest, Duration::max);
        script.wait(TURN);
    }
    longest
}

fn expect_within_limit(seed: u64, death: Option<Duration>) {
    let longest = run(seed, |script| surge(script, death));
    assert!(longest <= CLAIM_LIMIT, "a claim outlasted its limit: {longest:?}, with seed {seed}");
}

#[test]
fn claims_end_during_a_surge_on_narrow_links() {
    (0..8).for_each(|seed| expect_within_limit(seed, None));
}

#[test]
fn claims_end_when_a_leader_dies_during_a_surge_on_narrow_links() {
    (0..200).into_par_iter().for_each(|seed| expect_within_limit(seed, Some(Duration::from_secs(2))));
}

#[test]
#[ignore = "a measurement"]
fn margins() {
    for death in [None, Some(Duration::from_secs(2))] {
        let mut longest: Vec<_> =
            (0..16).into_par_iter().map(|seed| run(seed, |it| surge(it, death))).collect();
        longest.sort_unstable();
        println!("death after {death:?}: {longest:.1?}");
    }
}
