//! A node has one thread for its files, so on a slow disk each piece of a snapshot waits for other groups' checkpoints.

use tollgate_multiraft::{Phase, ReplicaTuning};
use tollgate_payment::Expiry;
use tollgate_sim::DiskQueue;
use tollgate_topology::timeouts::CLAIM_LIMIT;
use tollgate_topology::{ChangeKind, GroupId};

use crate::cluster::{Cluster, Name, node};
use crate::process::{Input, Layout, Packet, SHARD};
use crate::staging::UPPER;
use crate::tape::EXPIRING;

const MIDDLE: GroupId = GroupId::shard(1 << 30, 0);
const LAST: GroupId = GroupId::shard(3 << 30, 0);
const THREE_SHARDS: [GroupId; 3] = [SHARD, MIDDLE, UPPER];
/// The seconds between two turns of a busy files thread.
const WAIT: f32 = 8.0;
const LONG_WORD_BYTES: usize = 1000;

/// Eight long words make a checkpoint due.
fn form(nodes: u32) -> Cluster {
    let tuning = ReplicaTuning { min_checkpoint_log_bytes: 8 * LONG_WORD_BYTES as u64, ..Default::default() };
    Cluster::form_as(Layout { founders: 3, nodes, tuning, format: tollgate_topology::FORMAT }, 0)
}

fn long_word() -> String {
    "w".repeat(LONG_WORD_BYTES)
}

fn write_long_words(cluster: &mut Cluster, group: GroupId) {
    let leader = cluster.leader(group);
    for _ in 0..10 {
        cluster.write(leader, group, &long_word());
        cluster.run(0.1);
    }
}

fn hang_files(cluster: &mut Cluster, names: &str) {
    names.chars().for_each(|name| _ = cluster.at(name).take(Input::Hang([false, true])));
}

/// Their files threads get round to these groups once after each of the waits.
fn serve_files(cluster: &mut Cluster, names: &str, waits: &[f32]) {
    for &wait in waits {
        cluster.run(wait);
        names.chars().for_each(|name| _ = cluster.at(name).take(Input::Work(DiskQueue::Bulk)));
    }
    cluster.run(0.1);
}

/// Begins to move `c`'s replica to `d`.
fn move_with_slow_files_on(slow: &str) -> Cluster {
    let mut cluster = form(4);
    cluster.commit("x");
    hang_files(&mut cluster, slow);
    cluster.order('a', SHARD, ChangeKind::Move { from: Some(node('c')), to: node('d') });
    cluster
}

#[test]
fn a_snapshot_arrives_although_its_sender_takes_seconds_to_read_each_piece() {
    let mut cluster = move_with_slow_files_on("a");
    serve_files(&mut cluster, "a", &[WAIT; 11]);
    assert!(cluster.holds('d', SHARD, "x"), "the snapshot has not arrived");
}

/// Meanwhile the sender's log grows so much that another checkpoint is due.
#[test]
fn a_snapshot_is_not_begun_again_because_its_receiver_takes_seconds_to_write_a_piece() {
    let mut cluster = move_with_slow_files_on("d");
    cluster.run(1.0);
    write_long_words(&mut cluster, SHARD);
    // It waits for the state, the history, and the installation.
    serve_files(&mut cluster, "d", &[WAIT - 2.0, WAIT, WAIT]);
    assert!(cluster.holds('d', SHARD, "x"), "the snapshot has not arrived");
}

/// Splits off the other shards, and moves `a`'s replica of some of them.
fn spread(cluster: &mut Cluster, shards: &[GroupId], moves: &[(GroupId, &str)]) {
    shards[1..].iter().rev().for_each(|it| cluster.change(SHARD, ChangeKind::Split(it.first())));
    moves.iter().for_each(|&(group, pair)| cluster.move_replicas(group, pair));
    cluster.run(10.0);
}

/// Leaves a member that is cut off in need of a snapshot of each of these shards.
fn outgrow_the_logs(cluster: &mut Cluster, shards: &[GroupId]) {
    cluster.run(65.0);
    shards.iter().for_each(|&group| write_long_words(cluster, group));
    cluster.run(10.0);
}

fn fetches(cluster: &Cluster, name: Name) -> usize {
    cluster.processes[&name].host.statuses().filter(|it| matches!(it.phase, Phase::Receiving { .. })).count()
}

/// A lane fetches two snapshots at a time. `c` has begun two from `a`, which goes on offering them but reads no piece.
/// Then a third shard loses a voter, and needs `c` for its majority.
#[test]
fn two_stalled_snapshots_do_not_keep_out_one_that_a_majority_needs() {
    let mut cluster = form(4);
    spread(&mut cluster, &THREE_SHARDS, &[(UPPER, "ad")]);
    cluster.link("abd123");
    outgrow_the_logs(&mut cluster, &THREE_SHARDS);

    hang_files(&mut cluster, "a");
    cluster.link("abd123 ac123");
    cluster.until(|it| fetches(it, 'c') == 2);

    let leader = cluster.leader(UPPER);
    cluster.kill(if leader == 'b' { "d" } else { "b" });
    cluster.heal();
    cluster.write(leader, UPPER, "x");
    cluster.run(CLAIM_LIMIT.as_secs_f32());
    assert!(cluster.holds(leader, UPPER, "x"), "the shard has committed nothing");
}

/// Three shards lose `b`, and each needs `c` for its majority. Their leaders are three nodes with slow disks.
#[test]
fn three_urgent_snapshots_from_slow_disks_do_not_displace_each_other() {
    let mut cluster = form(5);
    spread(&mut cluster, &THREE_SHARDS, &[(MIDDLE, "ad"), (UPPER, "ae")]);
    cluster.link("abde123");
    outgrow_the_logs(&mut cluster, &THREE_SHARDS);

    cluster.kill("b");
    cluster.heal();
    hang_files(&mut cluster, "ade");
    // Each has to read the state and the history, and one of them must wait for its turn.
    serve_files(&mut cluster, "ade", &[WAIT; 6]);
    assert_eq!(
        THREE_SHARDS.map(|it| cluster.holds('c', it, &long_word())),
        [true; 3],
        "a snapshot has not arrived"
    );
}

/// As before, but the three leaders read no piece at all, and their snapshots have displaced each other. A fourth shard
/// needs `c` too, but its leader `f` is still cut off.
fn take_both_places_from_hung_disks() -> Cluster {
    let (mut cluster, shards) = (form(6), [SHARD, MIDDLE, UPPER, LAST]);
    spread(&mut cluster, &shards, &[(MIDDLE, "ad"), (UPPER, "ae"), (LAST, "af")]);
    cluster.link("abdef123");
    outgrow_the_logs(&mut cluster, &shards);

    cluster.kill("b");
    cluster.link("acde123 f123");
    hang_files(&mut cluster, "ade");
    cluster.run(15.0);
    assert_eq!(fetches(&cluster, 'c'), 2, "the script needs both places to be taken");
    cluster
}

#[test]
fn three_urgent_snapshots_from_hung_disks_do_not_keep_out_a_healthy_fourth() {
    let mut cluster = take_both_places_from_hung_disks();
    cluster.heal();
    cluster.run(CLAIM_LIMIT.as_secs_f32());
    assert_eq!(cluster.leaders(LAST), ['f'], "the shard has committed nothing");
}

/// Otherwise slow senders could displace each other for ever, each before its first piece.
#[test]
fn a_snapshot_keeps_the_piece_that_earned_it_its_place() {
    let mut cluster = take_both_places_from_hung_disks();
    hang_files(&mut cluster, "f");
    cluster.heal();
    serve_files(&mut cluster, "f", &[WAIT]);
    cluster.run(2.0);
    let phase = cluster.status('c', LAST).unwrap().phase;
    assert!(matches!(phase, Phase::Receiving { bytes: 1.. }), "{phase:?}");
}

#[test]
fn a_displaced_snapshot_whose_sender_has_recovered_does_not_wait_for_two_that_hang() {
    let mut cluster = take_both_places_from_hung_disks();
    let is_displaced = |group| !matches!(cluster.status('c', group).unwrap().phase, Phase::Receiving { .. });
    let (group, sender) =
        THREE_SHARDS.into_iter().zip(['a', 'd', 'e']).find(|it| is_displaced(it.0)).unwrap();
    cluster.at(sender).take(Input::Hang([false; 2]));
    let has_arrived = |it: &Cluster| it.holds('c', group, &long_word());
    cluster.run(CLAIM_LIMIT.as_secs_f32());
    assert!(has_arrived(&cluster), "the snapshot has not arrived");
    cluster.run(20.0);
    assert!(has_arrived(&cluster), "the others' timeouts have not let it in");
}

/// `c` has lost its replica, and fetches a checkpoint from before a split. The new shard's snapshot has a higher horizon,
/// and arrives first. The simulated disk refuses to free rows that the unfinished checkpoint needs.
#[test]
fn a_new_shard_frees_no_rows_that_a_snapshot_of_its_source_is_bringing() {
    let mut cluster = form(3);
    cluster.link("ab123");
    outgrow_the_logs(&mut cluster, &[SHARD]);
    cluster.commit(EXPIRING);
    cluster.at('c').disk.drive.borrow_mut().drop_replica(SHARD, false);
    cluster.restart('c');
    cluster.heal();
    let is_fetching = |it: &mut Cluster| it.at('c').disk.drive.borrow().is_writing_checkpoint(SHARD);
    cluster.until(is_fetching);

    cluster.order('a', SHARD, ChangeKind::Split(UPPER.first()));
    // The fetch gets no further, and would time out after 5 s.
    for _ in 0..300 {
        cluster
            .in_flight
            .retain(|it| !matches!(it, (_, 'c', Packet::Replica(_, message)) if message.group() == SHARD));
        cluster.step();
    }
    let horizons = Vec::from_iter(cluster.image('c').headers().map(|(group, it)| (group, it.horizon)));
    assert_eq!(horizons, [(UPPER, Expiry(1))], "the script needs the new shard's snapshot");
    assert!(is_fetching(&mut cluster), "the script needs the first fetch to last");
}
