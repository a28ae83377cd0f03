//! Followers that can catch up only by a snapshot.

use std::time::Duration;

use tollgate_lane::Phase;
use tollgate_payment::ClientRequest;
use tollgate_topology::{ChangeKind, NodeId};

use super::script::{AttackScript, MOMENT, SHARD};
use crate::mix::Mix;
use crate::server::SimInput;

/// Tunes the run so that a shard of a few hundred coins takes seconds to write out, as a real one does, and less to
/// fetch.
pub fn slow_down_checkpoints(mix: &mut Mix) {
    mix.bulk_delay = Duration::from_millis(1);
    let tuning = &mut mix.tuning.replica;
    (tuning.min_checkpoint_log_bytes, tuning.log_to_state_ratio) = (1_000, 1.5);
    (tuning.piece_bytes, tuning.checkpoint_bytes_per_s, tuning.snapshot_bytes_per_s) = (168, 1_300, 1 << 20);
}

/// The follower is needed for a majority while it writes a checkpoint that nobody waits for, and so writes slowly.
pub fn slow_checkpoint(script: &mut AttackScript) {
    let [leader, _, laggard] = script.members();
    script.silence_directory();
    (0..10).for_each(|_| _ = script.pay(leader));
    begin_a_checkpoint(script, laggard);
    let server = script.world.server_of(laggard).expect("the node exists");
    script.world.cuts.extend(script.world.around(vec![laggard], None));
    script.world.servers[server].process.as_mut().expect("the server is running").backlog = Some(Vec::new());

    // The leader's checkpoint truncates the entries that the follower lacks, once it no longer counts as live.
    script.wait(Duration::from_secs(2));
    (0..3).for_each(|_| _ = script.pay(leader));
    begin_a_checkpoint(script, leader);
    finish_checkpoints(script, leader);

    script.link_only(&[(leader, laggard)]);
    script.world.resume(server);
    expect_payment_after_snapshot(script, leader);
}

/// Tunes the run so that a checkpoint is one piece, after which a slow checkpoint pauses for many seconds.
pub fn lengthen_pauses(mix: &mut Mix) {
    slow_down_checkpoints(mix);
    let tuning = &mut mix.tuning.replica;
    (tuning.piece_bytes, tuning.checkpoint_bytes_per_s) = (1 << 20, 20_800);
    // A spool would be a piece of its own, with a shorter pause before the long one.
    (mix.tuning.ledger.upload.interval, mix.archive_delay) = (Duration::from_millis(100), mix.bulk_delay);
}

/// The learner needs a checkpoint that names it, so the one in progress must be finished at full speed.
pub fn awaited_checkpoint(script: &mut AttackScript) {
    let ([leader, _, leaving], [learner, ..]) = (script.members(), script.outsiders::<3>());
    script.silence_directory();
    // Enough coins that the next checkpoint takes over 10 s at the slowest rate, and a sixteenth of that at the fastest.
    (0..40).for_each(|_| _ = script.pay(leader));
    finish_checkpoints(script, leader);
    // A checkpoint is slowest when the log grows slowly.
    script.wait(Duration::from_secs(5));
    while !is_writing(script, leader) {
        script.pay(leader);
        script.wait(Duration::from_secs(1));
    }
    script.order(SHARD, ChangeKind::Move { from: Some(leaving), to: learner }, |it| it.is_moving());
    script.expect_within(Duration::from_secs(4), "the move", |script| !script.membership(SHARD).is_moving());
}

/// Tunes the run so that each payment is a page of the spool, and a snapshot at the limited rate takes many seconds.
pub fn slow_down_snapshots(mix: &mut Mix) {
    mix.tuning.ledger.spool.page_bytes = 1;
    let tuning = &mut mix.tuning.replica;
    (tuning.min_checkpoint_log_bytes, tuning.log_to_state_ratio) = (4_000, 0.0);
    (tuning.piece_bytes, tuning.checkpoint_bytes_per_s, tuning.snapshot_bytes_per_s) =
        (1 << 20, 1 << 20, 5_000);
}

/// The shard has only one whole replica until the follower has its snapshot. Either the rate limit, or waiting for both disks
/// after every page, would make that take too long.
pub fn urgent_snapshot(script: &mut AttackScript) {
    let (leader, laggard) = fall_far_behind(script);
    script.world.mix.bulk_delay = Duration::from_millis(30);
    script.world.archive.refuses_uploads = false;
    script.link_only(&[(leader, laggard)]);
    expect_payment_after_snapshot(script, leader);
}

/// A disk that was rolled back can make a second checkpoint at the same index, so a fetch must not outlive its sender.
pub fn restarted_sender(script: &mut AttackScript) {
    let (leader, laggard) = fall_far_behind(script);
    script.world.archive.refuses_uploads = false;
    script.world.cuts.retain(|cut| cut.only.is_some());
    script.wait_for("a fetch", |script| is_writing(script, laggard));
    let server = script.server(leader);
    script.world.crash(server);
    script.world.start(server);
    script
        .wait_for("the fetch to be given up", |script| script.has_reached("snapshot: the sender restarted"));
}

/// Cuts a follower off until it needs a snapshot of many pages. Returns the leader and that follower.
fn fall_far_behind(script: &mut AttackScript) -> (NodeId, NodeId) {
    let [leader, _, laggard] = script.members();
    script.silence_directory();
    script.world.cuts.extend(script.world.around(vec![laggard], None));
    script.wait(Duration::from_secs(2));
    script.world.archive.refuses_uploads = true;
    (0..250).for_each(|_| _ = script.pay(leader));
    finish_checkpoints(script, leader);
    (leader, laggard)
}

/// A copy of the shard would take what is left of the disk, and the node would then exit.
pub fn learner_without_room(script: &mut AttackScript) {
    let ([leader, _, leaving], [learner, ..]) = (script.members(), script.outsiders::<3>());
    script.silence_directory();
    script.world.archive.down_until = Duration::MAX;
    (0..100).for_each(|_| _ = script.pay(leader));
    let is_fetching = |script: &AttackScript| {
        let mut replicas =
            script.world.replicas().filter(|(node, it)| *node == learner && it.status.group == SHARD);
        replicas.any(|(_, it)| matches!(it.status.phase, Phase::Receiving { bytes } if bytes > 0))
    };
    script.order(SHARD, ChangeKind::Move { from: Some(leaving), to: learner }, |it| it.is_moving());
    script.wait_for("the fetch", is_fetching);

    let server = script.server(learner);
    script.world.feed_all(server, || SimInput::DiskLow(u64::MAX));
    for _ in 0..10 {
        script.wait(MOMENT);
        assert!(!is_fetching(script), "a learner goes on fetching, though its disk is nearly full");
        script.pay(leader);
    }
    script.world.feed_all(server, || SimInput::DiskFull(false));
    script.world.archive.down_until = Duration::ZERO;
    script.wait_for("the fetch to begin again", is_fetching);
}

/// Tunes the run so that a few payments truncate the log, and only the script splits the shard.
pub fn hasten_checkpoints(mix: &mut Mix) {
    slow_down_checkpoints(mix);
    mix.settings.split_coins = u64::MAX;
    let tuning = &mut mix.tuning.replica;
    (tuning.log_to_state_ratio, tuning.checkpoint_bytes_per_s) = (0.1, 1 << 20);
}

/// The follower that is needed for a majority cannot install its snapshot, since a new shard pins the replica until its
/// own first checkpoint is written. At the limited rate, that would take minutes.
pub fn pinned_snapshot(script: &mut AttackScript) {
    let [leader, _, laggard] = script.members();
    script.silence_directory();
    (0..10).for_each(|_| _ = script.pay(leader));
    let (server, usual) = (script.server(laggard), script.world.mix.tuning.clone());
    script.world.mix.tuning.replica.checkpoint_bytes_per_s = 2;
    script.world.crash(server);
    script.world.start(server);
    script.world.mix.tuning = usual;
    script.wait(Duration::from_secs(3));
    script.split();
    script.wait(Duration::from_secs(1));

    script.world.cuts.extend(script.world.around(vec![laggard], None));
    script.wait(Duration::from_secs(2));
    for _ in 0..40 {
        script.pay(leader);
        script.wait(MOMENT);
    }
    script.link_only(&[(leader, laggard)]);
    expect_payment_after_snapshot(script, leader);

    script.world.crash(server);
}

/// A snapshot brings all of a shard's history, and takes many times as long as the entries of a few seconds.
pub fn short_outage(script: &mut AttackScript) {
    let [rebooted, one, other] = script.members();
    script.silence_directory();
    let server = script.server(rebooted);
    script.world.crash(server);
    script.wait_for("a successor", |script| script.has_leader(SHARD));
    let leader = if script.leads(one) { one } else { other };
    let submit = |script: &mut AttackScript| {
        let mint = script.new_mint();
        script.ask(leader, ClientRequest::Submit(mint));
    };
    script.repeat("a checkpoint", submit, |script| is_writing(script, leader));
    script.wait_for("its end", |script| !is_writing(script, leader));

    script.world.start(server);
    script.link_only(&[(leader, rebooted), (one, rebooted), (other, rebooted)]);
    script.pay(leader);
    assert!(!script.has_reached("snapshot: replaced a state"), "the log was not kept");
}

/// Like [`short_outage`], but the checkpoint is taken by the follower, which leads by the time that the node is back.
pub fn outage_with_handover(script: &mut AttackScript) {
    let [leader, successor, rebooted] = script.members();
    script.silence_directory();
    let server = script.server(rebooted);
    script.world.crash(server);
    let submit = |script: &mut AttackScript| {
        let mint = script.new_mint();
        script.ask(leader, ClientRequest::Submit(mint));
    };
    script.repeat("a checkpoint", submit, |script| is_writing(script, successor));
    script.wait_for("its end", |script| !is_writing(script, successor));
    let hand_over = |script: &mut AttackScript| script.world.order(SHARD, ChangeKind::Lead(successor));
    script.repeat("the handover", hand_over, |script| script.leads(successor));

    script.world.start(server);
    script.wait_for("the rejoin", |script| script.has_joined(rebooted));
    script.link_only(&[(successor, rebooted)]);
    script.pay(successor);
    assert!(!script.has_reached("snapshot: replaced a state"), "the follower did not keep its log");
}

fn expect_payment_after_snapshot(script: &mut AttackScript, leader: NodeId) {
    let began = script.world.event_queue.now();
    script.pay(leader);
    script.wait_for("the snapshot", |script| script.has_reached("snapshot: replaced a state"));
    let took = script.world.event_queue.now() - began;
    assert!(took <= Duration::from_secs(5), "the payment and the snapshot took {took:?}");
}

fn begin_a_checkpoint(script: &mut AttackScript, node: NodeId) {
    finish_checkpoints(script, node);
    while !is_writing(script, node) {
        script.pay(script.members::<3>()[0]);
        script.wait(MOMENT);
    }
}

fn finish_checkpoints(script: &mut AttackScript, node: NodeId) {
    while is_writing(script, node) {
        script.wait(Duration::from_secs(1));
    }
}

fn is_writing(script: &AttackScript, node: NodeId) -> bool {
    let server = &script.world.servers[script.world.server_of(node).expect("the node exists")];
    server.drive.borrow().is_writing_checkpoint(SHARD)
}
