//! A leader that is reverted with its memory can write a position again, so a fence must be more than a position.

use std::collections::BTreeSet;

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tollgate_sim::DiskImage;
use tollgate_topology::ChangeKind;

use crate::cluster::*;

/// All three store `apple` in an outage of the archive. Returns `a`'s memory and `b`'s disk from before that.
fn after_an_unmarked_payment() -> (Cluster, Snapshot, DiskImage) {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    let (memory_of_a, disk_of_b) = (cluster.at("a").past.clone(), cluster.image("b"));
    cluster.is_archive_down = true;
    cluster.commit(SHARD, "apple");
    assert!(cluster.is_released(SHARD, "apple"), "the script needs apple to be released");
    (cluster, memory_of_a, disk_of_b)
}

fn revert_a(cluster: &mut Cluster, memory: Snapshot, links: &[(Name, Name)]) {
    cluster.in_flight.clear();
    cluster.link_only(links);
    cluster.processes.insert("a", Process::resume(memory));
}

fn write(cluster: &mut Cluster, word: &str) {
    cluster.at("a").take(Input::Write(SHARD, word.into()));
    cluster.run(0.03);
}

/// `c` answers the rejoin, and is gone before the archive returns.
fn rejoin_b_and_lose_c(cluster: &mut Cluster, disk: DiskImage) {
    cluster.link_only(&[("a", "b"), ("b", "c")]);
    cluster.start("b", disk);
    cluster.run(0.1);
    cluster.processes.remove("c");
    cluster.is_archive_down = false;
}

fn assert_no_rival_is_released(cluster: &mut Cluster) {
    cluster.run(5.0);
    assert!(!cluster.is_released(SHARD, "avocado"), "both histories are released");
}

/// `c` has `apple`, and is cut off from `a`. So `b` is fenced at the position of `apple`, where `a` then writes a rival.
#[test]
fn a_reverted_leader_releases_no_rival_with_an_old_disk_that_every_voter_has_answered() {
    let (mut cluster, memory_of_a, disk_of_b) = after_an_unmarked_payment();
    revert_a(&mut cluster, memory_of_a, &[]);
    rejoin_b_and_lose_c(&mut cluster, disk_of_b);
    cluster.at("a").take(Input::Write(SHARD, "avocado".into()));
    assert_no_rival_is_released(&mut cluster);
}

/// The highest answer is then `a`'s own.
#[test]
fn nor_does_it_if_it_has_written_past_the_payment_before_the_rejoin() {
    let (mut cluster, memory_of_a, disk_of_b) = after_an_unmarked_payment();
    revert_a(&mut cluster, memory_of_a, &[]);
    ["avocado", "banana"].iter().for_each(|word| write(&mut cluster, word));
    rejoin_b_and_lose_c(&mut cluster, disk_of_b);
    assert_no_rival_is_released(&mut cluster);
}

/// `c` alone has an entry after `apple`. If `b` elected `a` again, that would look like any tail that a later term replaces.
#[test]
fn nor_does_it_win_a_later_term_first() {
    let (mut cluster, memory_of_a, disk_of_b) = after_an_unmarked_payment();
    cluster.link_only(&[("a", "c")]);
    write(&mut cluster, "cherry");
    revert_a(&mut cluster, memory_of_a, &[]);
    ["avocado", "banana"].iter().for_each(|word| write(&mut cluster, word));
    cluster.run(3.0);
    cluster.link_only(&[("a", "b")]);
    cluster.run(3.0);
    rejoin_b_and_lose_c(&mut cluster, disk_of_b);
    assert_no_rival_is_released(&mut cluster);
}

/// `a` goes back to when it had sent `apple`, and had no acknowledgement yet.
#[test]
fn a_reverted_leader_answers_no_stale_read_with_an_old_disk() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    let disk_of_b = cluster.image("b");
    cluster.is_archive_down = true;
    cluster.commit(SHARD, "almond");
    cluster.at("a").take(Input::Write(SHARD, "apple".into()));
    cluster.run(0.006);
    let memory_of_a = cluster.at("a").past.clone();
    cluster.run(0.5);
    assert!(cluster.is_released(SHARD, "apple"), "the script needs apple to be released");

    revert_a(&mut cluster, memory_of_a, &[("a", "b"), ("b", "c")]);
    assert!(!cluster.holds("a", SHARD, "apple"), "the script needs a to have forgotten the commit");
    cluster.start("b", disk_of_b);
    cluster.run_until("b to rejoin", |it| it.status("b").phase == tollgate_multiraft::Phase::Following);
    // It still confirms reads, but acknowledges no entry.
    cluster.at("b").take(Input::HangDisk);
    cluster.processes.remove("c");
    cluster.is_archive_down = false;
    assert!(!cluster.reads("a"), "a read missed a released payment");
}

#[test]
fn the_voter_that_remembers_leads_the_old_disk_instead() {
    let (mut cluster, memory_of_a, disk_of_b) = after_an_unmarked_payment();
    revert_a(&mut cluster, memory_of_a, &[("a", "b"), ("b", "c")]);
    cluster.start("b", disk_of_b);
    cluster.run(5.0);
    cluster.is_archive_down = false;
    cluster.assert_serves("banana");
    assert!(cluster.holds("b", SHARD, "apple"));
}

/// The reverted leader has the longest log, and stands for election again and again.
#[test]
fn the_voters_that_remember_elect_one_of_themselves() {
    let (mut cluster, memory_of_a, _) = after_an_unmarked_payment();
    revert_a(&mut cluster, memory_of_a, &[]);
    ["avocado", "almond"].iter().for_each(|word| write(&mut cluster, word));
    cluster.run(3.0);
    (cluster.links, cluster.is_archive_down) = (None, false);
    cluster.assert_serves("banana");
    assert!(cluster.is_released(SHARD, "apple") && !cluster.is_released(SHARD, "avocado"));
}

/// `a` keeps the rival, and reports it to a disk that is older still.
#[test]
fn a_losing_history_does_not_hold_up_a_later_rejoin() {
    let (mut cluster, memory_of_a, disk_of_b) = after_an_unmarked_payment();
    revert_a(&mut cluster, memory_of_a, &[("b", "c")]);
    write(&mut cluster, "avocado");
    cluster.is_archive_down = false;
    cluster.assert_serves("banana");
    cluster.links = None;
    cluster.start("b", disk_of_b);
    cluster.assert_serves("cherry");
}

/// `b` has had both histories reported, and cannot tell which was released.
#[test]
fn an_operator_chooses_between_two_reported_histories() {
    let (mut cluster, memory_of_a, disk_of_b) = after_an_unmarked_payment();
    revert_a(&mut cluster, memory_of_a, &[]);
    ["avocado", "almond"].iter().for_each(|word| write(&mut cluster, word));
    cluster.link_only(&[("a", "b"), ("b", "c")]);
    cluster.start("b", disk_of_b);
    cluster.run(10.0);
    assert_eq!(cluster.leader(SHARD), None);

    cluster.processes.remove("a");
    cluster.is_archive_down = false;
    cluster.at("b").take(Input::AcceptLossOf(SHARD));
    cluster.assert_serves("banana");
    assert!(cluster.is_released(SHARD, "apple"));
}

/// Only `a` has gone back in time. `b` holds `apple`, but is fenced at the end of `a`'s longer log, so it does not vote for `c`.
#[test]
fn a_restart_beside_a_reverted_leader_needs_no_accepted_loss() {
    let (mut cluster, memory_of_a, _) = after_an_unmarked_payment();
    revert_a(&mut cluster, memory_of_a, &[]);
    ["avocado", "almond"].iter().for_each(|word| write(&mut cluster, word));
    cluster.run(3.0);
    (cluster.links, cluster.is_archive_down) = (None, false);
    cluster.restart("b");
    cluster.run(10.0);
    assert_eq!(cluster.leader(SHARD), None);

    cluster.processes.remove("a");
    cluster.run(5.0);
    assert_eq!(
        cluster.status("b").phase,
        tollgate_multiraft::Phase::Rejoining { waiting_for: vec![node("a")] }
    );
    cluster.at("b").take(Input::Vouch);
    cluster.assert_serves("banana");
    assert!(cluster.is_released(SHARD, "apple") && !cluster.is_released(SHARD, "avocado"));
}

/// Nothing goes back in time, but power cuts take the entries that a leader has sent and not yet synced.
fn storm_of_restarts(seed: u64) {
    let voters = if seed.is_multiple_of(2) { 3 } else { 5 };
    let names = &["a", "b", "c", "d", "e", "f"][..=voters];
    let (mut random, mut cluster) = (StdRng::seed_from_u64(seed), Cluster::form_with(voters as u32, names));
    let mut longest = BTreeSet::new();
    for step in 0..60 {
        let [one, other] = [(); 2].map(|()| *names.choose(&mut random).unwrap());
        let leader = cluster.leader(SHARD);
        match (random.random_range(0..16), leader) {
            (0..=2, _) => cluster.links = None,
            (3, Some(leader)) => cluster.link_only(&[(leader, one)]),
            (4, Some(leader)) => drop(cluster.at(leader).take(Input::HangDisk)),
            (5, Some(leader)) => cluster.restart(leader),
            (6, _) => cluster.restart_process(one),
            (7, _) => [one, other].into_iter().for_each(|name| cluster.restart(name)),
            (8, _) => names.iter().for_each(|name| cluster.restart(name)),
            (9, Some(_)) => cluster.send_order(SHARD, ChangeKind::Lead(node(one))),
            (10, Some(_)) => {
                cluster.send_order(SHARD, ChangeKind::Move { from: Some(node(one)), to: node(names[voters]) })
            }
            (11, _) => cluster.is_archive_down = random.random_bool(0.3),
            (12, _) => cluster.is_one_store_down = random.random_bool(0.3),
            _ => {}
        }
        for process in cluster.processes.values_mut().filter(|it| it.host.leads(SHARD)) {
            process.take(Input::Write(SHARD, format!("word {step}")));
        }
        cluster.run(*[0.006, 0.02, 0.1, 0.4, 1.5].choose(&mut random).unwrap());
        cluster.extend_released(&mut longest, seed);
    }
    (cluster.links, cluster.is_archive_down, cluster.is_one_store_down) = (None, false, false);
    let hung = Vec::from_iter(cluster.processes.iter().filter(|it| it.1.is_disk_hung).map(|it| *it.0));
    hung.into_iter().for_each(|name| cluster.restart(name));
    println!("seed {seed}");
    cluster.assert_serves("zucchini");
    cluster.extend_released(&mut longest, seed);
}

#[test]
fn restarts_alone_never_leave_a_shard_to_an_operator() {
    (0..40).for_each(storm_of_restarts);
    let reached = tollgate_probe::take_reached();
    assert!(reached["rejoin: caught up with the fence"] > 40, "the storms fenced too few replicas");
    assert_eq!(reached.get("hashes: a leader had forgotten its own entries"), None);
}
