//! A node has one thread for its files, so on a slow disk each piece of a snapshot waits for other groups' checkpoints.

use std::time::Duration;

use tollgate_known_bug::known_bug;
use tollgate_multiraft::Phase;
use tollgate_payment::Expiry;
use tollgate_topology::timeouts::CLAIM_LIMIT;
use tollgate_topology::{ChangeKind, GroupId};

use crate::cluster::*;
use crate::paying::EXPIRING;

const MIDDLE: GroupId = GroupId::shard((b'g' as u32) << 24, 0);
const LAST: GroupId = GroupId::shard((b't' as u32) << 24, 0);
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

/// Each with a letter of its range.
const THREE_SHARDS: [(GroupId, &str); 3] = [(SHARD, "b"), (MIDDLE, "h"), (UPPER, "p")];

/// Leaves a member that is cut off in need of a snapshot of each of these shards.
fn outgrow_the_logs(cluster: &mut Cluster, shards: &[(GroupId, &str)]) {
    cluster.run(65.0);
    for &(group, letter) in shards {
        let leader = cluster.leader(group).expect("the script needs a leader");
        for _ in 0..10 {
            cluster.at(leader).take(Input::Write(group, letter.repeat(4 << 20)));
            cluster.run(0.1);
        }
    }
    cluster.run(10.0);
}

fn fetches(cluster: &Cluster, name: Name) -> usize {
    cluster.processes[name].host.statuses().filter(|it| matches!(it.phase, Phase::Receiving { .. })).count()
}

/// A lane fetches two snapshots at a time. `c` has begun two from `a`, which goes on offering them but reads no piece.
/// Then a third shard loses a voter, and needs `c` for its majority.
#[test]
fn two_stalled_snapshots_do_not_keep_out_one_that_a_majority_needs() {
    let mut cluster = Cluster::form(&["a", "b", "c", "d"]);
    cluster.order(SHARD, ChangeKind::Split(UPPER.first()));
    cluster.order(SHARD, ChangeKind::Split(MIDDLE.first()));
    cluster.order(UPPER, ChangeKind::Move { from: Some(node("a")), to: node("d") });
    cluster.run(10.0);
    let without_c = [("a", "b"), ("a", "d"), ("b", "d")];
    cluster.link_only(&without_c);
    outgrow_the_logs(&mut cluster, &THREE_SHARDS);

    cluster.at("a").take(Input::ServeFilesEvery(Duration::from_secs(600)));
    cluster.link_only(&[&without_c[..], &[("a", "c")]].concat());
    cluster.run_until("two fetches", |it| fetches(it, "c") == 2);

    let leader = cluster.leader(UPPER).expect("the script needs a leader");
    cluster.processes.remove(if leader == "b" { "d" } else { "b" });
    cluster.links = None;
    cluster.at(leader).take(Input::Write(UPPER, "pear".into()));
    cluster.run(CLAIM_LIMIT.as_secs_f32());
    assert!(cluster.holds(leader, UPPER, "pear"), "the shard has committed nothing");
}

/// Three shards lose `b`, and each needs `c` for its majority. Their leaders are three nodes with slow disks.
#[test]
fn three_urgent_snapshots_from_slow_disks_do_not_displace_each_other() {
    let mut cluster = Cluster::form(&["a", "b", "c", "d", "e"]);
    cluster.order(SHARD, ChangeKind::Split(UPPER.first()));
    cluster.order(SHARD, ChangeKind::Split(MIDDLE.first()));
    for (group, to) in [(MIDDLE, "d"), (UPPER, "e")] {
        cluster.order(group, ChangeKind::Move { from: Some(node("a")), to: node(to) });
        cluster.run(10.0);
    }
    cluster.link_only(&[("a", "b"), ("b", "d"), ("b", "e")]);
    outgrow_the_logs(&mut cluster, &THREE_SHARDS);

    cluster.processes.remove("b");
    cluster.links = None;
    ["a", "d", "e"].into_iter().for_each(|name| _ = cluster.at(name).take(Input::ServeFilesEvery(WAIT)));
    // Each has to read the state and the history, and one of them must wait for its turn.
    cluster.run(6.0 * WAIT.as_secs_f32());
    let lacking = THREE_SHARDS.map(|(group, letter)| !cluster.holds("c", group, &letter.repeat(4 << 20)));
    assert_eq!(lacking, [false; 3], "a snapshot has not arrived");
}

/// As before, but the three leaders read no piece at all, and their snapshots have displaced each other. A fourth shard
/// needs `c` too, but its leader `f` is still cut off.
fn take_both_places_from_hung_disks() -> Cluster {
    let mut cluster = Cluster::form(&["a", "b", "c", "d", "e", "f"]);
    [LAST, UPPER, MIDDLE].into_iter().for_each(|it| cluster.order(SHARD, ChangeKind::Split(it.first())));
    for (group, to) in [(MIDDLE, "d"), (UPPER, "e"), (LAST, "f")] {
        cluster.order(group, ChangeKind::Move { from: Some(node("a")), to: node(to) });
        cluster.run(10.0);
    }
    cluster.link_only(&[("a", "b"), ("b", "d"), ("b", "e"), ("b", "f")]);
    outgrow_the_logs(&mut cluster, &[&THREE_SHARDS[..], &[(LAST, "w")]].concat());

    cluster.processes.remove("b");
    cluster.link_only(&[("a", "c"), ("c", "d"), ("c", "e")]);
    for name in ["a", "d", "e"] {
        cluster.at(name).take(Input::ServeFilesEvery(Duration::from_secs(600)));
    }
    cluster.run(15.0);
    assert_eq!(fetches(&cluster, "c"), 2, "the script needs both places to be taken");
    cluster
}

#[test]
fn three_urgent_snapshots_from_hung_disks_do_not_keep_out_a_healthy_fourth() {
    let mut cluster = take_both_places_from_hung_disks();
    cluster.links = None;
    cluster.run(CLAIM_LIMIT.as_secs_f32());
    assert_eq!(cluster.leader(LAST), Some("f"), "the shard has committed nothing");
}

#[test]
fn a_displaced_snapshot_whose_sender_has_recovered_does_not_wait_for_two_that_hang() {
    let mut cluster = take_both_places_from_hung_disks();
    let phase = cluster.processes["c"].host.statuses().find(|it| it.group == UPPER).unwrap().phase;
    assert!(!matches!(phase, Phase::Receiving { .. }), "the script needs this shard to be the displaced one");
    cluster.at("e").take(Input::ServeFilesEvery(Duration::ZERO));
    let has_arrived = |it: &Cluster| it.holds("c", UPPER, &"p".repeat(4 << 20));
    cluster.run(CLAIM_LIMIT.as_secs_f32());
    known_bug("claims-wait-for-a-snapshot", "the snapshot has not arrived", || {
        assert!(has_arrived(&cluster), "the snapshot has not arrived");
    });
    cluster.run(20.0);
    assert!(has_arrived(&cluster), "the others' timeouts have not let it in");
}

/// `c` has lost its replica, and fetches a checkpoint from before a split. The new shard's snapshot has a higher horizon,
/// and arrives first. The simulated disk refuses to free rows that the unfinished checkpoint needs.
#[test]
fn a_new_shard_frees_no_rows_that_a_snapshot_of_its_source_is_bringing() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.link_only(&[("a", "b")]);
    outgrow_the_logs(&mut cluster, &[(SHARD, "b")]);
    cluster.commit(SHARD, EXPIRING);
    cluster.at("c").disk.drive.borrow_mut().drop_replica(SHARD, false);
    cluster.restart("c");
    cluster.links = None;
    let is_fetching = |it: &Cluster| it.processes["c"].disk.drive.borrow().is_writing_checkpoint(SHARD);
    cluster.run_until("a fetch", is_fetching);

    cluster.send_order(SHARD, ChangeKind::Split(UPPER.first()));
    // The fetch gets no further, and would time out after 5 s.
    for _ in 0..600 {
        cluster.in_flight.retain(|(_, to, message)| (*to, message.group()) != (node("c"), SHARD));
        cluster.run(0.006);
    }
    let horizons = cluster.image("c").headers().map(|(group, it)| (group, it.horizon)).collect::<Vec<_>>();
    assert_eq!(horizons, [(UPPER, Expiry(1))], "the script needs the new shard's snapshot");
    assert!(is_fetching(&cluster), "the script needs the first fetch to last");
}
