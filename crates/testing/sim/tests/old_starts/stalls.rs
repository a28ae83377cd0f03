//! A majority of a shard is running on sound disks, and no operator acts.

use tollgate_known_bug::known_bug;
use tollgate_sim::DiskImage;

use crate::cluster::*;

const STALLED: &str = "has no leader after 30 s";

/// `a` dies, and then these restart in turn.
fn restart_while_one_is_down(names: &[Name], restarted: &[Name]) {
    let mut cluster = Cluster::form_with(names.len() as u32, names);
    cluster.processes.remove("a");
    cluster.commit(SHARD, "apple");
    for name in restarted {
        cluster.restart(name);
        cluster.run(5.0);
    }
    cluster.assert_serves("berry");
    cluster.assert_no_leader_lacks(SHARD, "apple");
}

#[test]
fn four_of_five_serve_after_each_has_restarted() {
    restart_while_one_is_down(&["a", "b", "c", "d", "e"], &["b", "c", "d", "e"]);
}

#[test]
fn two_of_three_serve_after_one_has_restarted() {
    known_bug("restart-stall", STALLED, || restart_while_one_is_down(&["a", "b", "c"], &["b"]));
}

#[test]
fn two_of_three_serve_after_a_power_cut() {
    known_bug("restart-stall", STALLED, || {
        let mut cluster = Cluster::form(&["a", "b", "c"]);
        cluster.commit(SHARD, "apple");
        cluster.processes.remove("a");
        ["b", "c"].into_iter().for_each(|name| cluster.restart(name));
        cluster.assert_serves("berry");
    });
}

/// The machine of `a` comes back empty, and so as the new node `d`. Before it has been given the shard, `b` restarts.
#[test]
fn a_shard_serves_after_one_empty_disk_and_one_restart() {
    known_bug("empty-disk-and-restart", STALLED, || {
        let mut cluster = Cluster::form(&["a", "b", "c"]);
        cluster.commit(SHARD, "apple");
        cluster.processes.remove("a");
        cluster.start("d", DiskImage::default());
        cluster.restart("b");
        cluster.assert_serves("berry");
    });
}

/// The candidate is told again and again that the vote of `b` will follow, and it never does.
#[test]
fn a_vote_that_is_never_synced_keeps_nobody_from_being_elected() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.at("b").take(Input::HangDisk);
    cluster.commit(SHARD, "apple");
    cluster.at("a").is_paused = true;
    cluster.run(10.0);
    assert_eq!(cluster.leader(SHARD), None);
    cluster.at("a").is_paused = false;
    cluster.run(3.0);
    assert!(cluster.leader(SHARD).is_some());
    cluster.assert_serves("berry");
}

/// Every machine reboots on its own sound disk while no store of the archive answers.
fn reboot_in_an_outage() -> Cluster {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    (cluster.is_archive_down, cluster.do_reads_fail) = (true, true);
    cluster.commit(SHARD, "apple");
    ["a", "b", "c"].into_iter().for_each(|name| cluster.restart(name));
    cluster
}

#[test]
fn a_shard_serves_after_a_power_cut_while_the_archive_is_down() {
    known_bug("reboot-in-an-outage", STALLED, || reboot_in_an_outage().assert_serves("berry"));
}

#[test]
fn control_the_archive_comes_back() {
    let mut cluster = reboot_in_an_outage();
    cluster.run(30.0);
    (cluster.is_archive_down, cluster.do_reads_fail) = (false, false);
    cluster.assert_serves("berry");
    cluster.assert_no_leader_lacks(SHARD, "apple");
}

const SILENT: &str = "leads, and answers nothing";

fn serve_without_a_voter(break_archive: fn(&mut Cluster)) {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    break_archive(&mut cluster);
    cluster.processes.remove("c");
    cluster.assert_serves("apple");
}

#[test]
fn two_of_three_serve_while_the_archive_is_down() {
    known_bug("voter-and-store-down", SILENT, || serve_without_a_voter(|it| it.is_archive_down = true));
}

#[test]
fn two_of_three_serve_while_one_store_is_down() {
    known_bug("voter-and-store-down", SILENT, || serve_without_a_voter(|it| it.is_one_store_down = true));
}

#[test]
fn control_every_store_is_up() {
    serve_without_a_voter(|_| {});
}
