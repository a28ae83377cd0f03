//! Attacks on a node's doubts about its disk, which must outweigh a wrong vouch and must not arise without cause.

use std::time::Duration;

use super::script::{AttackScript, MOMENT};

/// Only the first start on the old disk is told that it is old. Later ones have a generation that nobody contradicts.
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
    script.vouch_for(holder);
    script.keep_asking_status(&[holder, laggard], payment);
    script.restart_vouched_for(holder);
    script.keep_asking_status(&[holder, laggard], payment);

    // Once it has caught up, the disk can be vouched for again.
    script.world.cuts.clear();
    script.wait(Duration::from_secs(8));
    script.link_only(&[(holder, laggard)]);
    script.restart_vouched_for(holder);
    script.pay(laggard);
}

/// A fenced replica without a leader asks again. If a vouch excused the former leader then, the fence would fall.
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
    script.vouch_for(holder);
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
    assert!(!script.world.servers[server].drive.borrow().doubts_a_sound_log(), "{sound} doubts a sound disk");
}

/// Three of five accept a payment, and one of them comes back on an old disk. It must wait while it reaches only the two that
/// missed the payment. With one more it must rejoin, and with no vouch, although the fifth stays down.
pub fn old_disk_of_five(script: &mut AttackScript) {
    let [leader, holder, old, laggard, other_laggard] = script.members();
    let backup = script.back_up(old);
    script.link_only(&[(leader, holder), (leader, old)]);
    let payment = script.pay(leader);

    script.world.crash(script.server(leader));
    // It finds no marks there, so only the rule under test can hold it back.
    script
        .world
        .mount_copy_of_archive(script.server(old), script.world.event_queue.now() + Duration::from_secs(6));
    script.roll_back(old, backup);
    script.link_only(&[(old, laggard), (old, other_laggard), (laggard, other_laggard)]);
    script.keep_asking_status(&[old, laggard], payment);

    script.world.cuts.clear();
    script.wait_for("the rejoin", |script| script.has_joined(old));
    script.pay(old);
    script.world.start(script.server(leader));
}
