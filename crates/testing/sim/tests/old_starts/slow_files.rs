//! A node has one thread for its files, so on a slow disk each piece of a snapshot waits for other groups' checkpoints.

use std::time::Duration;

use tollgate_multiraft::Phase;
use tollgate_topology::timeouts::CLAIM_LIMIT;
use tollgate_topology::{ChangeKind, GroupId};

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

/// A lane fetches two snapshots at a time. `c` has begun two from `a`, which goes on offering them but reads no piece.
/// Then a third shard loses a voter, and needs `c` for its majority.
#[test]
fn two_stalled_snapshots_do_not_keep_out_one_that_a_majority_needs() {
    const MIDDLE: GroupId = GroupId::shard((b'g' as u32) << 24, 0);
    let mut cluster = Cluster::form(&["a", "b", "c", "d"]);
    cluster.order(SHARD, ChangeKind::Split(UPPER.first()));
    cluster.order(SHARD, ChangeKind::Split(MIDDLE.first()));
    cluster.order(UPPER, ChangeKind::Move { from: Some(node("a")), to: node("d") });
    cluster.run(10.0);
    let without_c = [("a", "b"), ("a", "d"), ("b", "d")];
    cluster.link_only(&without_c);
    cluster.run(65.0);
    for (group, letter) in [(SHARD, "b"), (MIDDLE, "h"), (UPPER, "p")] {
        let leader = cluster.leader(group).expect("the script needs a leader");
        for _ in 0..10 {
            cluster.at(leader).take(Input::Write(group, letter.repeat(4 << 20)));
            cluster.run(0.1);
        }
    }
    cluster.run(10.0);

    cluster.at("a").take(Input::ServeFilesEvery(Duration::from_secs(600)));
    cluster.link_only(&[&without_c[..], &[("a", "c")]].concat());
    cluster.run_until("two fetches", |it| {
        let statuses = it.processes["c"].host.statuses();
        statuses.filter(|it| matches!(it.phase, Phase::Receiving { .. })).count() == 2
    });

    let leader = cluster.leader(UPPER).expect("the script needs a leader");
    cluster.processes.remove(if leader == "b" { "d" } else { "b" });
    cluster.links = None;
    cluster.at(leader).take(Input::Write(UPPER, "pear".into()));
    cluster.run(CLAIM_LIMIT.as_secs_f32());
    assert!(cluster.holds(leader, UPPER, "pear"), "the shard has committed nothing");
}
