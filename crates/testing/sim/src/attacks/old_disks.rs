//! Attacks in which one disk has forgotten a payment, and is left with replicas that never had it.

use std::time::Duration;

use tollgate_topology::{ChangeKind, GroupId};

use super::script::{AttackScript, MOMENT};

/// A restart must not make the old disk pass for a current one.
pub fn old_disk(script: &mut AttackScript) {
    let [leader, holder, laggard] = script.members();
    let (server, backup) = (script.server(holder), script.back_up(holder));
    script.world.crash(server);
    script.world.start(server);
    script.wait(Duration::from_secs(3));
    script.link_only(&[(leader, holder)]);
    let payment = script.pay(leader);

    script.link_only(&[(holder, laggard)]);
    script.roll_back(holder, backup);
    script.wait(Duration::from_secs(2));
    script.keep_asking_status(&[holder, laggard], payment);
    script.restart(holder);
    script.keep_asking_status(&[holder, laggard], payment);

    // Once it has caught up, it may restart again without the leader.
    script.world.cuts.clear();
    script.wait(Duration::from_secs(8));
    script.link_only(&[(holder, laggard)]);
    script.restart(holder);
    script.pay(laggard);
}

/// The fence must stand when the only holder falls silent again.
pub fn behind_fence(script: &mut AttackScript) {
    let [leader, holder, laggard] = script.members();
    script.silence_directory();
    script.link_only(&[(leader, holder)]);
    let payment = script.pay(leader);

    script.link_only(&[]);
    let server = script.server(holder);
    script.world.crash(server);
    assert!(script.world.raft_checker.try_to_lose_data(holder));
    script.world.lose_synced_write(server);
    // The leader steps down meanwhile, so it reports its log but does not send it.
    script.wait(Duration::from_secs(3));
    script.world.start(server);
    script.link_only(&[(holder, leader), (holder, laggard)]);
    script.wait_for("the rejoin", |script| script.has_joined(holder));

    script.link_only(&[(holder, laggard)]);
    script.keep_asking_status(&[holder, laggard], payment);
}

/// A peer must not learn of a start that a sound disk can still forget.
pub fn unsynced_start(script: &mut AttackScript) {
    let [_, sound, old] = script.members();
    let backup = script.back_up(old);
    for _ in 0..2 {
        script.world.crash(script.server(old));
        script.world.start(script.server(old));
        script.wait(Duration::from_secs(2));
    }
    script.link_only(&[]);
    script.roll_back(old, backup);
    script.wait(MOMENT);

    let server = script.server(sound);
    script.world.crash(server);
    script.world.delay_syncs(server, Duration::from_secs(2));
    script.world.start(server);
    script.link_only(&[(sound, old)]);
    script.wait(Duration::from_secs(1));
    script.world.crash(server);
    script.world.delay_syncs(server, Duration::ZERO);
    script.world.start(server);
    script.wait(Duration::from_secs(2));
    assert!(!script.has_reached("twin: a lone start superseded"), "a lone start has ended itself");
}

/// Three of five accept a payment, and one of them comes back on an old disk. It must wait while it reaches only the two that
/// missed the payment. With one more it must rejoin, although the fifth stays down.
pub fn old_disk_of_five(script: &mut AttackScript) {
    let [leader, holder, old, laggard, other_laggard] = script.members();
    let backup = script.back_up(old);
    script.link_only(&[(leader, holder), (leader, old)]);
    let payment = script.pay(leader);

    script.world.crash(script.server(leader));
    script.lose_marks();
    script.roll_back(old, backup);
    script.link_only(&[(old, laggard), (old, other_laggard), (laggard, other_laggard)]);
    script.keep_asking_status(&[old, laggard], payment);

    script.world.cuts.clear();
    script.wait_for("the rejoin", |script| script.has_joined(old));
    script.pay(old);
    script.world.start(script.server(leader));
}

/// The directory is on other nodes, and serves throughout.
pub fn beside_directory(script: &mut AttackScript) {
    let [leader, old, laggard] = script.members();
    for (from, to) in [leader, old, laggard].into_iter().zip(script.outsiders::<3>()) {
        script
            .order(GroupId::DIRECTORY, ChangeKind::Move { from: Some(from), to }, |it| it.on(from).is_none());
    }
    script.wait(Duration::from_secs(8));
    let backup = script.back_up(old);
    script.world.cuts.extend(script.world.around(vec![laggard], None));
    let payment = script.pay(leader);

    script.world.cuts.clear();
    script.world.cuts.extend(script.world.around(vec![leader], None));
    script.roll_back(old, backup);
    script.keep_asking_status(&[old, laggard], payment);
}

#[test]
fn an_entry_that_is_applied_between_its_two_losses_counts_as_lost() {
    use super::script::{MOMENT, SHARD};
    use crate::excuses::LOST_ENTRY;

    let mut world = crate::world::World::new(0, |rng| super::Attack::DamagedLog.mix(rng));
    let mut script = AttackScript::set(&mut world);
    let [leader, holder, _] = script.members();
    let backups = [leader, holder].map(|it| script.back_up(it));
    script.link_only(&[(leader, holder)]);
    let before = script.applied(SHARD);

    // The holder's reply is on its way when its disk goes back.
    script.tap(&[holder], leader);
    script.cut_one_way(holder, leader);
    let mint = script.new_mint();
    script.ask(leader, tollgate_payment::ClientRequest::Submit(mint));
    script.wait(MOMENT);
    let replies = script.untap();
    script.link_only(&[]);
    script.roll_back(holder, backups[1]);
    // It has applied all that anybody has, so the checker takes it for current as soon as it rejoins.
    script.world.raft_checker.groups.values_mut().for_each(|it| it.stale.clear());
    script.world.cuts.retain(|it| it.to != [leader]);
    script.deliver(replies);
    script.wait_for("the commit", |script| script.applied(SHARD) > before);
    assert_eq!(script.world.excuse_of(SHARD), None);

    script.roll_back(leader, backups[0]);
    assert_eq!(script.world.excuse_of(SHARD), Some(LOST_ENTRY));
}
