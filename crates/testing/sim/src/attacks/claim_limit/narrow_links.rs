//! The links between nodes carry less than the clients ask for.

use std::collections::VecDeque;
use std::time::Duration;

use tollgate_payment::{ClientRequest, Payment};
use tollgate_topology::timeouts::{CLAIM_LIMIT, REQUEST_DEADLINE};

use super::{ClaimAges, TURN, coins, now, run};
use crate::attacks::resolver::merge;
use crate::attacks::script::AttackScript;
use crate::network::NarrowLinks;

const SURGE: Duration = Duration::from_secs(10);
const PAYMENTS_PER_TURN: usize = 10;

/// Nothing fails. Each client sends its payment again every three seconds, until it is accepted.
fn surge(script: &mut AttackScript) {
    let mut coins = coins(script, 2 * PAYMENTS_PER_TURN * SURGE.div_duration_f32(TURN) as usize);
    script.world.narrow_links = Some(NarrowLinks::new(20_000));
    let (began, mut ages) = (now(script), ClaimAges::default());
    let mut due = VecDeque::<(Duration, Payment)>::new();
    while now(script) < began + 4 * SURGE {
        let time = now(script);
        let fresh = coins.split_off(coins.len().saturating_sub(2 * PAYMENTS_PER_TURN));
        fresh.chunks_exact(2).for_each(|inputs| due.push_front((time, merge(inputs.to_vec()))));
        while let Some((_, payment)) = due.pop_front_if(|(at, _)| *at <= time) {
            if !script.is_accepted(payment.id()) {
                let server = script.world.any_running().expect("all nodes run");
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
    (0..8).for_each(|seed| run(seed, surge));
}
