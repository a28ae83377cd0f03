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
fn two_of_three_serve_after_one_process_has_restarted() {
    known_bug("restart-stall", STALLED, || {
        let mut cluster = Cluster::form(&["a", "b", "c"]);
        cluster.commit(SHARD, "apple");
        cluster.processes.remove("a");
        cluster.restart_process("b");
        cluster.assert_serves("berry");
    });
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

/// All three store `apple` in an outage, so it has no mark. Then `a` dies, `c` is reverted with its memory to before the outage,
/// `b` goes back as the caller says, and the archive returns.
fn forget_an_answer_of_an_outage(take_b_back: impl FnOnce(&mut Cluster, DiskImage, Snapshot)) -> Cluster {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    let disk_of_b = cluster.image("b");
    let [memory_of_b, memory_of_c] = ["b", "c"].map(|name| cluster.at(name).past.clone());
    cluster.is_archive_down = true;
    cluster.commit(SHARD, "apple");
    assert!(cluster.is_released(SHARD, "apple"), "the script needs apple to be released");

    cluster.processes.clear();
    cluster.in_flight.clear();
    cluster.processes.insert("c", Process::resume(memory_of_c));
    take_b_back(&mut cluster, disk_of_b, memory_of_b);
    cluster.is_archive_down = false;
    cluster.run(30.0);
    cluster
}

/// To `b`, `c` and the archive this is a crash of `a` and a reboot of `b`. So whatever ends that stall fails here.
#[test]
fn an_old_disk_does_not_rejoin_with_a_reverted_machine_alone() {
    forget_an_answer_of_an_outage(|cluster, disk, _| cluster.start("b", disk))
        .assert_no_leader_lacks(SHARD, "apple");
}

/// The same for a restart of the process, since the proof of its run goes back with the machine.
#[test]
fn a_restart_on_a_reverted_machine_does_not_rejoin_with_another_alone() {
    let mut cluster = forget_an_answer_of_an_outage(|cluster, _, memory| {
        cluster.processes.insert("b", Process::resume(memory));
        cluster.restart_process("b");
    });
    cluster.assert_no_leader_lacks(SHARD, "apple");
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
