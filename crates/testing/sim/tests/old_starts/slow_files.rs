//! A node has one thread for its files, so on a slow disk each piece of a snapshot waits for other groups' checkpoints.

use std::time::Duration;

use tollgate_topology::ChangeKind;

use crate::cluster::*;

const WAIT: Duration = Duration::from_secs(8);

/// Begins to move `c`'s replica to `d`.
fn move_with_slow_files_on(slow: Name) -> Cluster {
    let mut cluster = Cluster::form(&["a", "b", "c", "d"]);
    cluster.commit(SHARD, "apple");
    cluster.at(slow).take(Input::ServeFilesEvery(WAIT));
    cluster.send_order(SHARD, ChangeKind::Move { from: Some(node("c")), to: node("d") });
    cluster
}

#[test]
fn a_snapshot_arrives_although_its_sender_takes_seconds_to_read_each_piece() {
    let mut cluster = move_with_slow_files_on("a");
    cluster.run(90.0);
    assert!(cluster.holds("d", SHARD, "apple"), "the snapshot has not arrived");
}

/// Meanwhile the sender's log grows so much that another checkpoint is due.
#[test]
fn a_snapshot_is_not_begun_again_because_its_receiver_takes_seconds_to_write_a_piece() {
    let mut cluster = move_with_slow_files_on("d");
    cluster.run(1.0);
    for _ in 0..10 {
        cluster.at("a").take(Input::Write(SHARD, "b".repeat(4 << 20)));
        cluster.run(0.1);
    }
    // It waits for the state, the history, and the installation.
    cluster.run(3.0 * WAIT.as_secs_f32());
    assert!(cluster.holds("d", SHARD, "apple"), "the snapshot has not arrived");
}
