//! Followers that can catch up only by a snapshot.

use std::time::Duration;

use tollgate_topology::NodeId;

use super::stage::{MOMENT, SHARD, Stage};
use crate::mix::Mix;

/// A shard of a few hundred coins then takes seconds to write out, as a real one does, and less to fetch.
pub fn slow_down_checkpoints(mix: &mut Mix) {
    mix.bulk_delay = Duration::from_millis(1);
    let tuning = &mut mix.tuning.replica;
    (tuning.min_checkpoint_log_bytes, tuning.log_to_state_ratio) = (1_000, 0.5);
    (tuning.piece_bytes, tuning.checkpoint_bytes_per_s, tuning.snapshot_bytes_per_s) = (500, 4_000, 1 << 20);
}

/// The follower is needed for a majority while it writes a checkpoint that nobody waits for, and so writes slowly.
pub fn slow_checkpoint(stage: &mut Stage) {
    let [leader, _, laggard] = stage.members();
    stage.silence_directory();
    (0..10).for_each(|_| _ = stage.pay(leader));
    begin_a_checkpoint(stage, laggard);
    let server = stage.world.server_of(laggard).expect("it exists");
    stage.world.cuts.extend(stage.world.around(vec![laggard], None));
    stage.world.servers[server].process.as_mut().expect("it runs").backlog = Some(Vec::new());

    // The leader cuts off the entries that the follower lacks.
    (0..3).for_each(|_| _ = stage.pay(leader));
    begin_a_checkpoint(stage, leader);
    finish_checkpoints(stage, leader);

    stage.link_only(&[(leader, laggard)]);
    stage.world.resume(server);
    let began = stage.world.agenda.now();
    stage.pay(leader);
    let took = stage.world.agenda.now() - began;
    assert!(stage.has_reached("snapshot: replaced a state"), "the follower must have needed a snapshot");
    assert!(took <= Duration::from_secs(5), "the shard stood still for {took:?}");
}

fn begin_a_checkpoint(stage: &mut Stage, node: NodeId) {
    finish_checkpoints(stage, node);
    while !is_writing(stage, node) {
        stage.pay(stage.members::<3>()[0]);
        stage.wait(MOMENT);
    }
}

fn finish_checkpoints(stage: &mut Stage, node: NodeId) {
    while is_writing(stage, node) {
        stage.wait(Duration::from_secs(1));
    }
}

fn is_writing(stage: &Stage, node: NodeId) -> bool {
    let server = &stage.world.servers[stage.world.server_of(node).expect("it exists")];
    server.drive.borrow().is_writing_checkpoint(SHARD)
}
