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

/// The process of `c` has stayed up, but has heard nothing.
#[test]
fn two_machines_that_a_shard_has_left_release_no_rival_beside_a_voter_that_was_cut_off() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.link_only(&[("a", "b")]);
    let old_machines = stopped(&mut cluster, &["a", "b"]);
    for name in ["a", "b"] {
        cluster.restart(name);
        cluster.at(name).take(Input::Vouch);
    }
    release_apple(&mut cluster);
    start_in_an_outage(&mut cluster, old_machines);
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
