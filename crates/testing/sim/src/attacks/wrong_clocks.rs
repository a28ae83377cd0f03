//! Whether ledger time follows the right clocks, in a cluster of three zones with one or two nodes each, and a witness.

use std::time::Duration;

use super::Attack;
use super::script::{AttackScript, SHARD};
use crate::mix::Mix;
use crate::network::NetworkConditions;
use crate::rng::SimRng;
use crate::wall_clocks::ClockError;
use crate::workload::MAX_LIFETIME;
use crate::world::World;

const HOUR_S: i64 = 3600;

fn set_witnesses_right(script: &mut AttackScript) {
    script.world.witnesses.iter_mut().for_each(|it| it.clock_error = Some(ClockError::default()));
}

fn lead_s(script: &AttackScript) -> i64 {
    let ledger_time = script.world.time_checker.ledger_times().next().expect("there is a shard");
    ledger_time.seconds() as i64 - script.world.true_time().seconds() as i64
}

fn three_zones(rng: &mut SimRng, founders: usize) -> Mix {
    Mix {
        founders,
        conditions: NetworkConditions::steady(),
        zones: 3,
        skew: Duration::ZERO,
        ..Attack::SlowRivals.mix(rng)
    }
}

/// All nodes are off for this long by true time, and start with these clocks wrong. Returns how far ledger time is ahead of
/// true time a minute later. If several are wrong, so are the witnesses of their zones.
fn lead_after_a_restart(nodes: usize, outage_s: i64, wrong: &[usize], error_s: i64) -> i64 {
    let mut world = World::new(0, |rng| three_zones(rng, nodes));
    let mut script = AttackScript::set(&mut world);
    script.world.clients.paused = true;
    script.wait_for("a ledger time", |script| script.world.time_checker.is_time_set());
    (0..nodes).for_each(|server| script.world.crash(server));
    script.world.time_switched_off += Duration::from_secs(outage_s as u64);
    if wrong.len() == 1 {
        set_witnesses_right(&mut script);
    }
    wrong.iter().for_each(|&server| script.world.servers[server].clock_error.jump_s = error_s);
    (0..nodes).for_each(|server| script.world.start(server));
    script.wait(Duration::from_secs(60));
    lead_s(&script)
}

#[test]
fn a_shard_catches_up_past_one_clock_that_stood_still_in_an_outage() {
    for nodes in [3, 6] {
        let leads =
            Vec::from_iter((0..nodes).map(|server| lead_after_a_restart(nodes, 300, &[server], -300)));
        assert!(leads.iter().all(|lead| lead.abs() < 15), "ledger time is ahead by {leads:?} s");
    }
}

#[test]
fn two_zones_that_start_with_their_clocks_ahead_are_not_followed() {
    let lead = lead_after_a_restart(6, 0, &[0, 1, 3, 4], HOUR_S);
    assert!(lead.abs() < 15, "ledger time is ahead by {lead} s");
}

/// The shard's two voters cannot tell which of their clocks is wrong, but the witnesses can.
#[test]
fn a_shard_that_is_days_behind_accepts_payments_with_a_voter_down_and_a_clock_as_slow() {
    const OUTAGE: Duration = MAX_LIFETIME.saturating_mul(3);
    for [nodes, down, slow, right] in [[6, 0, 1, 2], [6, 2, 0, 1], [3, 0, 1, 2], [3, 2, 0, 1]] {
        let mut world = World::new(0, |rng| {
            let mut mix = three_zones(rng, nodes);
            mix.settings.max_lifetime_s = MAX_LIFETIME.as_secs() as u32;
            // A replacement for the voter would bring a third clock.
            mix.settings.grace_s = 3600;
            mix
        });
        let mut script = AttackScript::set(&mut world);
        script.world.clients.paused = true;
        script.wait_for("a ledger time", |script| script.world.time_checker.is_time_set());
        set_witnesses_right(&mut script);
        let voters: [_; 3] = script.members();
        let [down, slow] = [down, slow].map(|voter| script.server(voters[voter]));
        (0..nodes).for_each(|server| script.world.crash(server));
        script.world.time_switched_off += OUTAGE;
        script.world.servers[slow].clock_error.jump_s = -(OUTAGE.as_secs() as i64);
        (0..nodes).for_each(|server| script.world.start(server));
        script.wait_for("a leader", |script| script.has_leader(SHARD));
        script.wait(Duration::from_secs(2));
        script.world.crash(down);
        script.wait(Duration::from_secs(15));
        let now = script.world.true_time();
        script.world.workload.set_time(now, None);
        script.pay(voters[right]);
    }
}

#[test]
fn clocks_that_are_all_seen_to_jump_ahead_are_not_followed_for_minutes() {
    let mut world = World::new(0, |rng| three_zones(rng, 3));
    let mut script = AttackScript::set(&mut world);
    script.world.clients.paused = true;
    script.wait_for("a ledger time", |script| script.world.time_checker.is_time_set());
    script.world.servers.iter_mut().for_each(|server| server.clock_error.jump_s = HOUR_S);
    script.wait(Duration::from_secs(40));
    let [leader, ..] = script.members::<3>();
    script.world.crash(script.server(leader));
    script.wait(Duration::from_secs(200));
    assert!(lead_s(&script).abs() < 15, "ledger time is ahead by {} s", lead_s(&script));
}

#[test]
fn clocks_that_are_all_ahead_after_a_restart_are_followed_only_after_minutes() {
    let mut world = World::new(0, |rng| three_zones(rng, 3));
    let mut script = AttackScript::set(&mut world);
    script.world.clients.paused = true;
    script.wait_for("a ledger time", |script| script.world.time_checker.is_time_set());
    let nodes = script.members::<3>();
    nodes.into_iter().for_each(|node| script.crash(node));
    script.world.servers.iter_mut().for_each(|server| server.clock_error.jump_s = HOUR_S);
    nodes.into_iter().for_each(|node| script.restart(node));
    script.wait(Duration::from_secs(240));
    assert!(lead_s(&script).abs() < 15, "ledger time is ahead by {} s", lead_s(&script));
    script.wait(Duration::from_secs(150));
    assert!(lead_s(&script) > 200, "it may have been an outage, so ledger time must catch up");
}

/// Plays `check` after the clocks of each two of three nodes have stepped. All witnesses' are right.
fn with_two_wrong_clocks(error_s: i64, check: impl Fn(&mut AttackScript)) {
    for wrong in [[0, 1], [0, 2], [1, 2]] {
        let mut world = World::new(0, |rng| three_zones(rng, 3));
        let mut script = AttackScript::set(&mut world);
        script.world.clients.paused = true;
        script.wait_for("a ledger time", |script| script.world.time_checker.is_time_set());
        set_witnesses_right(&mut script);
        wrong.iter().for_each(|&server| script.world.servers[server].clock_error.jump_s = error_s);
        script.wait(Duration::from_secs(30));
        let (now, [voter, ..]) = (script.world.true_time(), script.members::<3>());
        script.world.workload.set_time(now, None);
        script.pay(voter);
        check(&mut script);
    }
}

#[test]
fn two_clocks_of_six_do_not_take_ledger_time_ahead() {
    for error_s in [3, 20, HOUR_S] {
        with_two_wrong_clocks(error_s, |script| {
            let now = script.world.true_time();
            assert!(
                script.world.time_checker.ledger_times().all(|it| it <= now),
                "{} s ahead",
                lead_s(script)
            );
        });
    }
}

#[test]
fn two_slow_clocks_of_six_neither_refuse_payments_nor_stop_ledger_time() {
    with_two_wrong_clocks(-365 * 24 * HOUR_S, |script| {
        assert!(lead_s(script).abs() <= 1, "ledger time is ahead by {} s", lead_s(script));
    });
}
