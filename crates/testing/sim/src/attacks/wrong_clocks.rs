//! Whether ledger time follows the right clocks, in a cluster of three zones with two nodes each.

use std::time::Duration;

use super::Attack;
use super::script::AttackScript;
use crate::mix::Mix;
use crate::network::NetworkConditions;
use crate::world::World;

const HOUR_S: i64 = 3600;

/// All nodes are off for this long by true time, and start with these clocks wrong. Returns how far ledger time is ahead of
/// true time a minute later.
fn lead_after_a_restart(outage_s: i64, wrong: &[usize], error_s: i64) -> i64 {
    let mut world = World::new(0, |rng| Mix {
        conditions: NetworkConditions::steady(),
        zones: 3,
        skew: Duration::ZERO,
        ..Attack::SlowRivals.mix(rng)
    });
    let mut script = AttackScript::set(&mut world);
    script.world.clients.paused = true;
    script.wait_for("a ledger time", |script| script.world.time_checker.is_time_set());
    (0..6).for_each(|server| script.world.crash(server));
    script.world.time_switched_off += Duration::from_secs(outage_s as u64);
    wrong.iter().for_each(|&server| script.world.servers[server].clock_error.jump_s = error_s);
    (0..6).for_each(|server| script.world.start(server));
    script.wait(Duration::from_secs(60));
    let ledger_time = script.world.time_checker.ledger_times().next().expect("there is a shard");
    ledger_time.seconds() as i64 - script.world.true_time().seconds() as i64
}

#[test]
fn a_shard_catches_up_past_one_clock_that_stood_still_in_an_outage() {
    let leads = Vec::from_iter((0..6).map(|server| lead_after_a_restart(300, &[server], -300)));
    assert!(leads.iter().all(|lead| lead.abs() < 15), "ledger time is ahead by {leads:?} s");
}

#[test]
fn two_zones_that_start_with_their_clocks_ahead_are_not_followed() {
    let lead = lead_after_a_restart(0, &[0, 1, 3, 4], HOUR_S);
    assert!(lead.abs() < 15, "ledger time is ahead by {lead} s");
}
