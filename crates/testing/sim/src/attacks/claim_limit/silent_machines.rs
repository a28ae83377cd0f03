//! How long payments wait when machines fall silent in a busy cluster with relays.

use std::{ops::Range, time::Duration};

use tollgate_payment::{ClientRequest, Draft, Output, Payment, PublicKey};

use super::{coins, now, run, run_with};
use crate::attacks::resolver::{merge, output};
use crate::attacks::script::{AttackScript, SHARD};
use crate::{mix::Mix, network::NetworkConditions};

const STEP: Duration = Duration::from_millis(2);
const PAYING_STEPS: usize = 900;
/// They take all the payments, so that each is as busy as a validator at the peak. None is in the last zone.
const VALIDATORS: [usize; 2] = [0, 13];

fn grid(mix: &mut Mix) {
    (mix.founders, mix.zones, mix.witnesses, mix.max_lanes) = (18, 3, 9, 1);
    mix.conditions = NetworkConditions::grid();
}

/// Pays steadily while `fault` strikes. Every fourth payment has a child that arrives before it.
fn slowest_payment(script: &mut AttackScript, fault: impl Fn(&mut AttackScript)) -> Duration {
    let mut coins = coins(script, 2 * PAYING_STEPS);
    // The followers forget the silences of the cluster's start.
    script.wait(Duration::from_secs(11));
    let payments = Vec::from_iter((0..PAYING_STEPS).map(|_| merge(coins.split_off(coins.len() - 2))));
    let (mut open, mut slowest) = (Vec::new(), Duration::ZERO);
    for step in 0.. {
        if step == PAYING_STEPS / 4 {
            fault(script);
        }
        let child = payments.get(step + 10).filter(|_| step % 4 == 0).map(|it| merge(vec![it.spend(0)]));
        for payment in payments.get(step).cloned().into_iter().chain(child) {
            open.push((payment.id(), submit(script, payment), now(script)));
        }
        script.wait(STEP);
        let Some(&(.., oldest)) = open.first() else { break };
        slowest = slowest.max(now(script) - oldest);
        open.retain(|(id, call, _)| {
            let is_open = script.world.clients.calls.contains_key(call);
            assert!(is_open || script.world.clients.acked.contains(id), "a payment was refused");
            is_open
        });
    }
    slowest
}

fn submit(script: &mut AttackScript, payment: Payment) -> u64 {
    let server = script.world.rng.pick(&VALIDATORS);
    script.world.call(server, ClientRequest::Submit(payment))
}

fn last_zone(machines: Range<usize>) -> Vec<usize> {
    machines.skip(2).step_by(3).collect()
}

fn expect_payments_within(limit_ms: u128, fault: impl Fn(&mut AttackScript)) {
    let slowest_ms = |seed| run_with(seed, grid, |script| slowest_payment(script, &fault)).as_millis();
    let slowest_ms = Vec::from_iter((0..4).map(slowest_ms));
    assert!(slowest_ms.iter().all(|&it| it < limit_ms), "payments took up to {slowest_ms:?} ms");
}

#[test]
fn a_silent_node_delays_no_payment_for_a_second() {
    expect_payments_within(1000, |script| {
        let server = script.world.rng.pick(&last_zone(0..script.world.servers.len()));
        script.world.crash(server);
    });
}

#[test]
fn a_silent_zone_delays_no_payment_for_two_seconds() {
    expect_payments_within(2000, |script| {
        last_zone(0..script.world.servers.len()).into_iter().for_each(|it| script.world.crash(it));
        last_zone(0..script.world.witnesses.len()).into_iter().for_each(|it| script.world.crash_witness(it));
    });
}

#[test]
fn a_silent_witness_delays_no_payment_for_300_ms() {
    expect_payments_within(300, |script| script.world.crash_witness(2));
}

/// The most messages that a follower is sent in one of its leader's turns, after it has missed about 50 large entries.
fn largest_burst_after_a_cut(script: &mut AttackScript, is_needed: bool) -> usize {
    let [leader, other, follower] = script.members();
    script.link_only(&[(leader, other)]);
    for nonce in 0..100 {
        // Equal owners would take little room in an entry.
        let owner = |index: u16| PublicKey(std::array::from_fn(|at| index.to_le_bytes()[at % 2]));
        let outputs = (0..500).map(|index| Output { owner: owner(index), ..output(1) }).collect();
        script.ask(leader, ClientRequest::Submit(Draft::mint(nonce, outputs).seal().unwrap()));
        script.wait_for("the answer", |script| script.world.clients.calls.is_empty());
    }
    if is_needed {
        script.wait(Duration::from_secs(2));
        script.crash(other);
    }
    script.wait(Duration::from_secs(2));
    script.link_only(&[(leader, other), (leader, follower)]);
    let (missed, limit, mut largest) = (script.applied(SHARD), now(script) + Duration::from_secs(3), 0);
    while script
        .world
        .replicas()
        .any(|(node, it)| node == follower && it.status.group == SHARD && it.status.applied < missed)
    {
        script.tap(&[leader], follower);
        assert!(script.world.step(limit), "the follower has not caught up");
        largest = largest.max(script.untap().len());
    }
    largest
}

#[test]
fn a_follower_catches_up_a_little_in_each_turn_unless_commits_wait_for_it() {
    for seed in 0..3 {
        let [spare, needed] =
            [false, true].map(|it| run(seed, |script| largest_burst_after_a_cut(script, it)));
        assert!(spare < 10 && needed > 30, "bursts of {spare} and {needed} messages");
    }
}
