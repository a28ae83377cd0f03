//! A restart that continues a run needs no round, but the proof of a run can be out of date.

use tollgate_known_bug::known_bug;
use tollgate_sim::DiskImage;

use crate::cluster::*;

const RIVALS: &str = "both histories are released";

/// A machine whose process has ended: its disk, and the run that its shared memory proves.
type Stopped = (Name, DiskImage, u64);

fn stopped(cluster: &mut Cluster, names: &[Name]) -> Vec<Stopped> {
    names.iter().map(|&name| (name, cluster.image(name), cluster.at(name).past.run)).collect()
}

fn start_in_an_outage(cluster: &mut Cluster, machines: Vec<Stopped>) {
    (cluster.is_archive_down, cluster.do_reads_fail) = (true, true);
    cluster.in_flight.clear();
    machines.into_iter().for_each(|(name, disk, run)| cluster.start_in_run(name, disk, run));
}

fn release_apple(cluster: &mut Cluster) {
    cluster.commit(SHARD, "apple");
    assert!(cluster.is_released(SHARD, "apple"), "the script needs apple to be released");
}

fn assert_no_rival(mut cluster: Cluster) {
    cluster.links = None;
    cluster.commit(SHARD, "avocado");
    cluster.run(5.0);
    assert!(!cluster.is_released(SHARD, "avocado"), "{RIVALS}");
}

/// The disks are copied to new machines, where the shard goes on. Then the old machines, which have stayed up, start again.
#[test]
fn machines_that_a_shard_has_left_release_no_rival_in_an_outage() {
    for names in [&["a"][..], &["a", "b", "c"]] {
        let mut cluster = Cluster::form_with(names.len() as u32, names);
        let old_machines = stopped(&mut cluster, names);
        names.iter().for_each(|name| cluster.restart(name));
        release_apple(&mut cluster);
        start_in_an_outage(&mut cluster, old_machines);
        assert_no_rival(cluster);
    }
}

/// `a` and `b` go on elsewhere, on copies of their disks. The process of `c` stays up, but hears nothing.
fn go_on_elsewhere(cluster: &mut Cluster) {
    cluster.link_only(&[("a", "b")]);
    for name in ["a", "b"] {
        cluster.restart(name);
        cluster.at(name).take(Input::Vouch);
    }
    release_apple(cluster);
}

#[test]
fn two_machines_that_a_shard_has_left_release_no_rival_beside_a_voter_that_was_cut_off() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    let old_machines = stopped(&mut cluster, &["a", "b"]);
    go_on_elsewhere(&mut cluster);
    start_in_an_outage(&mut cluster, old_machines);
    assert_no_rival(cluster);
}

/// A vouch lets `a` rejoin before `b` starts. And `b` had stopped first, so the breaks that it counts raise nobody's count.
#[test]
fn two_machines_that_a_shard_has_left_release_no_rival_by_starting_in_turn() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    let old_b = stopped(&mut cluster, &["b"]);
    cluster.at("b").is_paused = true;
    for word in ["pear", "plum", "quince"] {
        cluster.restart("c");
        cluster.at("c").take(Input::Vouch);
        cluster.commit(SHARD, word);
    }
    cluster.run(1.0);
    let old_a = stopped(&mut cluster, &["a"]);
    go_on_elsewhere(&mut cluster);
    cluster.processes.remove("b");
    start_in_an_outage(&mut cluster, old_a);
    cluster.links = None;
    cluster.at("a").take(Input::Vouch);
    cluster.run_until("a leader", |it| it.leader(SHARD).is_some());
    start_in_an_outage(&mut cluster, old_b);
    assert_no_rival(cluster);
}

/// Every process is stopped for a backup, and restarts in an outage. The archive must show that the backup is old.
#[test]
fn nothing_is_released_after_a_cold_backup_until_a_mark_lies_beyond_it() {
    for names in [&["a"][..], &["a", "b", "c"]] {
        let mut cluster = Cluster::form_with(names.len() as u32, names);
        let backups = stopped(&mut cluster, names);
        start_in_an_outage(&mut cluster, backups.clone());
        cluster.commit(SHARD, "apple");
        if cluster.is_released(SHARD, "apple") {
            (cluster.is_archive_down, cluster.do_reads_fail) = (false, false);
            backups.into_iter().for_each(|(name, disk, _)| cluster.start(name, disk));
            cluster.assert_no_leader_lacks(SHARD, "apple");
        }
    }
}

/// `a` and `b` release `apple` without `c`, and are reverted with their memory. Only `b` then restarts its process.
#[test]
fn a_restart_beside_a_reverted_machine_releases_no_rival_in_an_outage() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.link_only(&[("a", "b")]);
    let (memory_of_a, old_b) = (cluster.at("a").past.clone(), stopped(&mut cluster, &["b"]));
    release_apple(&mut cluster);
    cluster.processes.insert("a", Process::resume(memory_of_a));
    start_in_an_outage(&mut cluster, old_b);
    known_bug("restart-beside-a-reverted-machine", RIVALS, || assert_no_rival(cluster));
}

/// A copy of the disk of `b` is vouched for, and releases `apple` with `a`, which is then reverted with its memory. The machine
/// that the shard has left comes back in an outage.
fn return_beside_a_reverted_machine(restarts: bool) {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    let (memory_of_a, copy_of_b) = (cluster.at("a").past.clone(), cluster.image("b"));
    cluster.link_only(&[("a", "b2")]);
    cluster.at("b").is_paused = true;
    cluster.start("b2", copy_of_b);
    cluster.at("b2").take(Input::Vouch);
    release_apple(&mut cluster);

    cluster.processes.remove("b2");
    cluster.processes.insert("a", Process::resume(memory_of_a));
    cluster.at("b").is_paused = false;
    let old_b = stopped(&mut cluster, if restarts { &["b"] } else { &[] });
    start_in_an_outage(&mut cluster, old_b);
    assert_no_rival(cluster);
}

#[test]
fn a_machine_that_a_shard_has_left_releases_no_rival_by_restarting_beside_a_reverted_one() {
    known_bug("restart-beside-a-reverted-machine", RIVALS, || return_beside_a_reverted_machine(true));
}

#[test]
fn a_machine_that_a_shard_has_left_releases_no_rival_by_waking_beside_a_reverted_one() {
    known_bug("outage-forgotten", RIVALS, || return_beside_a_reverted_machine(false));
}

/// In an outage `b` hangs, and a clone that has its memory helps to release `apple`. Then `a` goes back in time and is vouched
/// for, `c` falls silent, and `b` wakes.
fn clone_beside_an_old_disk(restarts: bool) {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.is_archive_down = true;
    let (old_a, clone) = (cluster.image("a"), Process::resume(cluster.at("b").past.clone()));
    cluster.at("b").is_paused = true;
    cluster.processes.insert("b2", clone);
    if restarts {
        cluster.restart_process("b2");
    }
    cluster.commit(SHARD, "apple");
    let was_released = cluster.is_released(SHARD, "apple");

    cluster.processes.retain(|&name, _| name == "b");
    cluster.in_flight.clear();
    cluster.start("a", old_a);
    cluster.at("a").take(Input::Vouch);
    (cluster.at("b").is_paused, cluster.is_archive_down) = (false, false);
    if was_released {
        assert_no_rival(cluster);
    }
}

#[test]
fn a_clone_with_its_memory_that_restarts_loses_no_answer_beside_an_old_disk() {
    known_bug("restart-beside-a-reverted-machine", RIVALS, || clone_beside_an_old_disk(true));
}

#[test]
fn a_clone_with_its_memory_loses_no_answer_beside_an_old_disk() {
    known_bug("outage-forgotten", RIVALS, || clone_beside_an_old_disk(false));
}
