//! The links between nodes carry less than the clients ask for.

use std::collections::VecDeque;
use std::time::Duration;

use tollgate_known_bug::known_bug;
use tollgate_payment::{ClientRequest, Payment};
use tollgate_topology::timeouts::{CLAIM_LIMIT, REQUEST_DEADLINE};

use super::{ClaimAges, TURN, coins, leader, now, run};
use crate::attacks::resolver::merge;
use crate::attacks::script::{AttackScript, SHARD};
use crate::network::NarrowLinks;

const SURGE: Duration = Duration::from_secs(10);
const PAYMENTS_PER_TURN: usize = 10;

/// Each client sends its payment again every three seconds, until it is accepted. Nothing fails, unless a leader is to die
/// after some time. The limit on claims then starts anew.
fn surge(script: &mut AttackScript, mut death: Option<Duration>) {
    let mut coins = coins(script, 2 * PAYMENTS_PER_TURN * SURGE.div_duration_f32(TURN) as usize);
    script.world.narrow_links = Some(NarrowLinks::new(20_000));
    let (began, mut ages) = (now(script), ClaimAges::default());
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
        let oldest = ages.update(script).map(|(_, since)| time - since).max();
        assert!(oldest <= Some(CLAIM_LIMIT), "a claim outlasted its limit");
        script.wait(TURN);
    }
}

#[test]
fn claims_end_during_a_surge_on_narrow_links() {
    (0..8).for_each(|seed| run(seed, |script| surge(script, None)));
}

/// It stops at the first seed that shows the bug.
#[test]
fn claims_end_when_a_leader_dies_during_a_surge_on_narrow_links() {
    known_bug("claims-queue-on-narrow-links", "a claim outlasted its limit", || {
        (0..50).for_each(|seed| run(seed, |script| surge(script, Some(Duration::from_secs(2)))))
    });
}
