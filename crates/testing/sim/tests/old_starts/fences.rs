//! A leader that is reverted with its memory can write a position again, so a fence must be more than a position.

use tollgate_sim::DiskImage;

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
